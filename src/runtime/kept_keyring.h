#pragma once

#include <memory>
#include <mutex>

#include "protocol/access.h"
#include "protocol/kept.h"

namespace heliostat {

// The latest keyring that a replica has applied. It is kept beside the log, because after a restart the log
// is not applied until there is a leader, and it may take an operator to get one. Any thread may call it.
class KeptKeyring {
 public:
  // If the record is damaged, only the folder's viewer gets in until the log is applied.
  void open(const KeptRecord& record);
  // Takes it if it is later than the present one, and then returns the bytes to keep.
  std::optional<std::string> offer(Keyring keyring);
  [[nodiscard]] std::shared_ptr<const Keyring> current() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Keyring> keyring_ = std::make_shared<const Keyring>();
};

}  // namespace heliostat
