#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "protocol/held_keyring.h"
#include "protocol/kept.h"

namespace heliostat {

// The keyring by which a process judges its clients and peers. Any thread may call current() and await(). The
// rest belongs to the runtime's thread.
class KeptKeyring {
 public:
  // If the record is damaged, no client gets in until a replica's word arrives.
  void open(const KeptRecord& record);
  // Says whether held() has changed.
  bool take(const HeldKeyring& news, HeldKeyring::Trust trust);
  // Replaces the revocations that hold here alone, and are not kept.
  void also_refuse(std::vector<Revocation> revocations);

  [[nodiscard]] const HeldKeyring& held() const { return held_; }
  [[nodiscard]] bool damaged() const { return damaged_; }
  // For the next open().
  [[nodiscard]] std::string record() const;

  [[nodiscard]] std::shared_ptr<const Keyring> current() const;
  // Whether a leader has stood behind current() since this process started. Any thread may ask.
  [[nodiscard]] bool confirmed() const { return confirmed_; }
  // Returns once current() passes the test, or the time is up.
  void await(const std::function<bool(const Keyring&)>& test, Duration patience) const;

 private:
  void put_in_force();

  HeldKeyring held_;
  std::vector<Revocation> also_refused_;
  bool damaged_ = false;
  std::atomic<bool> confirmed_ = false;

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::shared_ptr<const Keyring> current_ = std::make_shared<const Keyring>();
};

// Of a KeptKeyring::record().
RevocationsStored revocations_in(std::string_view record);

}  // namespace heliostat
