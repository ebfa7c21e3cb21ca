#include "runtime/kept_keyring.h"

#include "base/codec.h"
#include "runtime/system/log.h"

namespace heliostat {

void KeptKeyring::open(const KeptRecord& record) {
  if (record.bytes.empty() && !record.damaged) return;
  Result<Keyring> read = decode<Keyring>(record.bytes, IdLimits());
  if (!read) {
    log_line(name_of(KeptPart::kKeyring), "is damaged, so only viewers get in until there is a leader");
    read = Keyring{.credentials = {original_credentials().front()}};
  }
  const std::scoped_lock lock(mutex_);
  keyring_ = std::make_shared<const Keyring>(*std::move(read));
}

std::optional<std::string> KeptKeyring::offer(Keyring keyring) {
  const std::scoped_lock lock(mutex_);
  if (keyring.changes == 0 || !keyring.is_later_than(*keyring_)) return std::nullopt;
  keyring_ = std::make_shared<const Keyring>(std::move(keyring));
  return encode(*keyring_);
}

std::shared_ptr<const Keyring> KeptKeyring::current() const {
  const std::scoped_lock lock(mutex_);
  return keyring_;
}

}  // namespace heliostat
