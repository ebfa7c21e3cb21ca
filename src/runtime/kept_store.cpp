#include "runtime/kept_store.h"

#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/codec.h"
#include "runtime/system/checked_bytes.h"
#include "runtime/system/files.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr std::string_view kKeptMark = "heliostat kept 2";
// Until 0.5.0 only the keyring was kept, in a file that named no cluster.
constexpr std::string_view kFirstKeyringMark = "heliostat keyring 1";
constexpr Duration kRewriteAfter = 250ms;

struct KeptFile {
  ClusterId cluster;
  std::string bytes;
};

Result<std::string> read_kept_file(const std::filesystem::path& path, ClusterId cluster) {
  const std::string whole = HELIO_TRY(read_whole_file(path));
  // A killed process may have left a new name that no sync covered.
  HELIO_TRY(sync_folder_of(path));
  if (const auto body = checked_body(kFirstKeyringMark, whole)) return std::string(*body);
  const auto body = checked_body(kKeptMark, whole);
  if (!body) return failed("{} is damaged", path.string());
  const KeptFile file = HELIO_TRY(decode<KeptFile>(*body));
  return file.cluster == cluster ? file.bytes : "";
}

}  // namespace

struct KeptStore::Shared {
  [[nodiscard]] Result<> write(KeptPart part, const std::string& bytes) const {
    HELIO_TRY(make_private_folder(folder));
    HELIO_TRY(replace_whole_file(folder / name_of(part),
                                 with_checksum(kKeptMark, encode(KeptFile{cluster, bytes})), kPrivateFile));
    return sync_path(folder);
  }

  void write_until_done(KeptPart part) {
    bool complained = false;
    std::unique_lock lock(mutex);
    while (on_durable && wanted[part]) {
      const std::string bytes = *wanted[part];
      lock.unlock();
      const Result<> written = write(part, bytes);
      lock.lock();
      if (!on_durable) break;
      if (written) {
        if (wanted[part] == bytes) wanted[part].reset();
        on_durable(part, bytes);
        continue;
      }
      if (!std::exchange(complained, true)) log_line(name_of(part), written.error().message);
      closed.wait_for(lock, kRewriteAfter);
    }
  }

  const std::filesystem::path folder;
  const ClusterId cluster;
  std::mutex mutex;
  std::condition_variable closed;
  OnDurable on_durable;  // Empty once the store is destroyed.
  KeptChanges wanted;    // Each has a thread that writes it.
};

KeptStore::KeptStore(std::filesystem::path folder, ClusterId cluster, OnDurable on_durable)
    : shared_(
          new Shared{.folder = std::move(folder), .cluster = cluster, .on_durable = std::move(on_durable)}) {}

KeptStore::~KeptStore() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->on_durable = nullptr;
  shared_->closed.notify_all();
}

KeptRecords KeptStore::read() const {
  KeptRecords records;
  for (const KeptPart part : all_values<KeptPart>()) {
    const std::filesystem::path path = shared_->folder / name_of(part);
    if (access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR)) continue;
    Result<std::string> bytes = read_kept_file(path, shared_->cluster);
    if (!bytes) log_line(name_of(part), bytes.error().message);
    records[part] = bytes ? KeptRecord{*std::move(bytes)} : KeptRecord{.damaged = true};
  }
  return records;
}

void KeptStore::replace(KeptPart part, std::string bytes) {
  const std::scoped_lock lock(shared_->mutex);
  if (!std::exchange(shared_->wanted[part], std::move(bytes)))
    std::thread([shared = shared_, part] { shared->write_until_done(part); }).detach();
}

}  // namespace heliostat
