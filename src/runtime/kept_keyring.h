#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/cluster_version.h"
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
  enum class Source : std::uint8_t { kLog, kTokenFiles };
  void also_refuse(Source source, std::vector<Revocation> revocations);
  // For a replica: says whether it now knows of a leader.
  void set_led(bool led) { led_ = led; }

  [[nodiscard]] const HeldKeyring& held() const { return held_; }
  [[nodiscard]] bool damaged() const { return damaged_; }
  // For the next open().
  [[nodiscard]] std::string record(ClusterVersion version = oldest_version()) const;

  [[nodiscard]] std::shared_ptr<const Keyring> current() const;
  // For a replica: whether a leader stands behind current(). Any thread may ask.
  [[nodiscard]] bool confirmed() const { return confirmed_ && led_; }
  // Returns once current() passes the test, or the time is up.
  void await(const std::function<bool(const Keyring&)>& test, Duration patience) const;

 private:
  void put_in_force();

  HeldKeyring held_;
  std::map<Source, std::vector<Revocation>> also_refused_;
  bool damaged_ = false;
  std::atomic<bool> confirmed_ = false;
  std::atomic<bool> led_ = false;

  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::shared_ptr<const Keyring> current_ = std::make_shared<const Keyring>();
};

// Of a KeptKeyring::record().
RevocationsStored revocations_in(std::string_view record);

}  // namespace heliostat
