#include "runtime/kept_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/atomic_file.h"
#include "base/codec.h"
#include "runtime/kept_keyring.h"
#include "runtime/system/checked_bytes.h"
#include "runtime/system/files.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr std::string_view kKeptMark = "heliostat kept 2";
// A switch must know whether its generation may be an old one, so that file also says which file it is.
constexpr std::string_view kIdentifiedMark = "heliostat kept 3";
// Until 0.5.0 only the keyring was kept, in a file that named no cluster.
constexpr std::string_view kFirstKeyringMark = "heliostat keyring 1";
constexpr Duration kRewriteAfter = 250ms;

struct KeptFile {
  ClusterId cluster;
  std::string bytes;
};

// What a file keeps when it is renamed, and a copy does not get. Each write makes a new file, so even a copy
// that is written over the present file has another.
struct KeptFileId {
  std::uint64_t inode = 0;
  std::uint64_t born_ns = 0;  // Inodes are used again. 0 where the file system does not say.

  friend bool operator==(const KeptFileId&, const KeptFileId&) = default;
};

struct IdentifiedFile {
  KeptFile contents;
  std::optional<KeptFileId> written_as;
};

std::optional<KeptFileId> identify_kept_file(const std::filesystem::path& path) {
  struct statx found{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) return std::nullopt;
  if ((found.stx_mask & STATX_BTIME) == 0) return KeptFileId{found.stx_ino};
  const auto seconds = static_cast<std::uint64_t>(found.stx_btime.tv_sec);
  return KeptFileId{found.stx_ino, (seconds * std::nano::den) + found.stx_btime.tv_nsec};
}

Result<> write_identified_file(const std::filesystem::path& path, KeptFile contents) {
  const std::unique_ptr<AtomicFile> file =
      HELIO_TRY(AtomicFile::create(path, kUnfinishedSuffix, kPrivateFile));
  const IdentifiedFile whole{std::move(contents), identify_kept_file(file->draft())};
  HELIO_TRY(file->append(with_checksum(kIdentifiedMark, encode(whole))));
  return file->commit();
}

// Its cluster is 0 if it names none.
Result<IdentifiedFile> read_kept_file(const std::filesystem::path& path) {
  const std::string whole = HELIO_TRY(read_whole_file(path));
  if (const auto body = checked_body(kIdentifiedMark, whole)) return decode<IdentifiedFile>(*body);
  if (const auto body = checked_body(kFirstKeyringMark, whole))
    return IdentifiedFile{{.bytes = std::string(*body)}};
  const auto body = checked_body(kKeptMark, whole);
  if (!body) return failed("{} is damaged", path.string());
  KeptFile contents = HELIO_TRY(decode<KeptFile>(*body));
  return IdentifiedFile{std::move(contents)};
}

KeptRecord read_kept_record(const std::filesystem::path& path, ClusterId cluster, bool may_have_run_0_5) {
  if (access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR)) return {};
  // A killed process may have left a new name that no sync covered.
  const Result<> synced = sync_folder_of(path);
  Result<IdentifiedFile> file = synced ? read_kept_file(path) : std::unexpected(synced.error());
  if (!file) {
    log_line(path.filename().native(), file.error().message);
    return {.damaged = true};
  }
  const ClusterId owner = file->contents.cluster;
  const bool ours = owner == cluster || (owner == ClusterId() && may_have_run_0_5);
  // Whether a ToR has an outside agent is a fact about its machine, which a clone does not change.
  const bool of_machine = path.filename() == name_of(KeptPart::kOutsideAgent);
  if (!ours && !of_machine) return {};
  return {.bytes = std::move(file->contents.bytes),
          .copied = file->written_as && file->written_as != identify_kept_file(path)};
}

std::filesystem::path keyring_in(const std::filesystem::path& folder) {
  return folder / name_of(KeptPart::kKeyring);
}

std::filesystem::path keyring_aside(const std::filesystem::path& folder, ClusterId cluster) {
  return folder / "former-keyrings" / fmt::format("{:016x}", cluster.value);
}

ClusterId owner_of_keyring(const std::filesystem::path& folder) {
  return read_kept_file(keyring_in(folder)).value_or(IdentifiedFile()).contents.cluster;
}

}  // namespace

Result<> set_keyring_aside(const std::filesystem::path& folder) {
  const std::filesystem::path kept = keyring_in(folder);
  const ClusterId owner = owner_of_keyring(folder);
  if (owner == ClusterId())
    return unlink(kept.c_str()) == 0 || errno == ENOENT ? Result<>()
                                                        : system_failure("remove", kept.native());
  const std::filesystem::path aside = keyring_aside(folder, owner);
  HELIO_TRY(make_private_folder(aside.parent_path()));
  if (std::rename(kept.c_str(), aside.c_str()) != 0) return system_failure("move", kept.native());
  return sync_folder_of(aside);
}

struct KeptStore::Shared {
  [[nodiscard]] Result<> write(KeptPart part, const std::string& bytes) const {
    HELIO_TRY(make_private_folder(folder));
    const ClusterId owner = part == KeptPart::kKeyring ? owner_of_keyring(folder) : cluster;
    if (owner != cluster && owner != ClusterId()) HELIO_TRY(set_keyring_aside(folder));
    const std::filesystem::path path = folder / name_of(part);
    const KeptFile contents{cluster, bytes};
    HELIO_TRY(part == KeptPart::kGeneration
                  ? write_identified_file(path, contents)
                  : replace_whole_file(path, with_checksum(kKeptMark, encode(contents)), kPrivateFile));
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

KeptRecords KeptStore::read(bool may_have_run_0_5) const {
  const ClusterId cluster = shared_->cluster;
  KeptRecords records;
  for (const KeptPart part : all_values<KeptPart>())
    records[part] = read_kept_record(shared_->folder / name_of(part), cluster, may_have_run_0_5);
  if (KeptRecord& keyring = records[KeptPart::kKeyring]; keyring.bytes.empty() && !keyring.damaged)
    keyring = read_kept_record(keyring_aside(shared_->folder, cluster), cluster, false);
  return records;
}

void KeptStore::replace(KeptPart part, std::string bytes) {
  const std::scoped_lock lock(shared_->mutex);
  if (!std::exchange(shared_->wanted[part], std::move(bytes)))
    std::thread([shared = shared_, part] { shared->write_until_done(part); }).detach();
}

}  // namespace heliostat
