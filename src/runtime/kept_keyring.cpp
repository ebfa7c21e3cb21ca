#include "runtime/kept_keyring.h"

#include <thread>

#include "base/codec.h"
#include "runtime/system/checked_bytes.h"
#include "runtime/system/files.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr std::string_view kKeyringMark = "heliostat keyring 1";

}  // namespace

void KeptKeyring::open(const std::filesystem::path& folder, DiskImage& image) {
  shared_->folder = folder;
  const auto file = image.extract(kFileName);
  if (!file) return;
  Result<Keyring> read = decode<Keyring>(checked_body(kKeyringMark, file.mapped()).value_or(""), IdLimits());
  if (!read) {
    log_line((folder / kFileName).string(), "is damaged, so only viewers get in until there is a leader");
    read = Keyring{.credentials = {original_credentials().front()}};
  }
  const std::scoped_lock lock(shared_->mutex);
  shared_->keyring = std::make_shared<const Keyring>(*std::move(read));
}

bool KeptKeyring::offer(Keyring keyring) {
  const std::scoped_lock lock(shared_->mutex);
  if (keyring.changes == 0 || !keyring.is_later_than(*shared_->keyring)) return false;
  shared_->keyring = std::make_shared<const Keyring>(std::move(keyring));
  std::thread([shared = shared_] { write(*shared); }).detach();
  return true;
}

std::shared_ptr<const Keyring> KeptKeyring::current() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->keyring;
}

void KeptKeyring::write(Shared& shared) {
  const std::scoped_lock turn(shared.writing);
  std::unique_lock lock(shared.mutex);
  const std::shared_ptr<const Keyring> latest = shared.keyring;
  lock.unlock();
  const Result<> written = replace_whole_file(shared.folder / kFileName,
                                              with_checksum(kKeyringMark, encode(*latest)), kPrivateFile);
  if (const Result<> synced = written ? sync_path(shared.folder) : written; !synced)
    log_line(kFileName, synced.error().message);
}

}  // namespace heliostat
