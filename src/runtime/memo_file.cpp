#include "runtime/memo_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/codec.h"
#include "base/units.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

struct MemoRecord {
  std::string data_folder;
  std::string machine_boot;  // In case something saves the folder and puts it back.
  std::string memo;
};

std::string machine_boot_for(bool spare) {
  return read_whole_file("/proc/sys/kernel/random/boot_id").value_or("") + (spare ? "spare" : "");
}

// The record is wrapped in a string, so that a shorter one may overwrite a longer.
std::optional<MemoRecord> read_memo_record(const fs::path& path) {
  const std::string file = read_whole_file(path).value_or("");
  std::uint32_t length = 0;
  if (file.size() < sizeof length) return std::nullopt;
  std::memcpy(&length, file.data(), sizeof length);
  Result<MemoRecord> record = decode<MemoRecord>(std::string_view(file).substr(sizeof length, length));
  return record ? std::optional(*std::move(record)) : std::nullopt;
}

Result<> make_folder_in_memory(const fs::path& folder) {
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    return system_failure("create", folder.native());
  struct stat status{};
  struct statfs system{};
  if (lstat(folder.c_str(), &status) != 0 || statfs(folder.c_str(), &system) != 0)
    return system_failure("inspect", folder.native());
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return failed("{}: is not a folder that only this user can write", folder.string());
  if (system.f_type != TMPFS_MAGIC) return failed("{}: is not in memory (tmpfs)", folder.string());
  return {};
}

bool is_open_elsewhere(const fs::path& path) {
  const Result<Descriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  return !file || flock(file->get(), LOCK_EX | LOCK_NB) != 0;
}

// A replica in a container may share this folder, and keep its data where this process cannot see it.
bool may_be_in_use(const fs::path& path) {
  constexpr Duration kTimeToRestart = 1h;
  std::error_code ignored;
  return is_open_elsewhere(path) ||
         fs::last_write_time(path, ignored) > fs::file_time_type::clock::now() - kTimeToRestart;
}

// A lost memo costs no safety.
void delete_orphans(const fs::path& folder, const fs::path& own) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    if (may_be_in_use(entry.path())) continue;
    const std::optional<MemoRecord> record = read_memo_record(entry.path());
    if (entry.path() != own && record && access(record->data_folder.c_str(), F_OK) != 0 && errno == ENOENT)
      unlink(entry.path().c_str());
  }
}

}  // namespace

fs::path MemoFile::usual_folder() { return fmt::format("/dev/shm/heliostat-{}", geteuid()); }

Result<MemoFile> MemoFile::open(const fs::path& folder, std::string_view identity,
                                const fs::path& data_folder, bool spare) {
  HELIO_TRY(make_folder_in_memory(folder));
  MemoFile made;
  made.path_ = folder / fmt::format("{:016x}", XXH3_64bits(identity.data(), identity.size()));
  made.data_folder_ = fs::absolute(data_folder);
  made.machine_boot_ = machine_boot_for(spare);
  delete_orphans(folder, made.path_);
  // First, as a process that still runs may change what it has written.
  std::error_code unknown;
  made.abandoned_ = !is_open_elsewhere(made.path_) || (!fs::exists(made.path_, unknown) && !unknown);
  const std::optional<MemoRecord> record = read_memo_record(made.path_);
  if (record &&
      (record->machine_boot == made.machine_boot_ || record->machine_boot == machine_boot_for(true)))
    made.found_ = record->memo;

  // The first write takes the page, so later ones need no room.
  const auto start = [&]() -> Result<> {
    made.file_ = HELIO_TRY(open_file(made.path_, O_RDWR | O_CREAT));
    flock(made.file_.get(), LOCK_SH);
    return made.write(made.found_);
  };
  if (const Result<> written = start(); !written) {
    // A memo that cannot be kept current must not stay.
    unlink(made.path_.c_str());
    return std::unexpected(written.error());
  }
  return made;
}

Result<> MemoFile::mark(bool spare) {
  machine_boot_ = machine_boot_for(spare);
  return write(read_memo_record(path_).value_or(MemoRecord()).memo);
}

Result<std::shared_ptr<std::uint8_t>> MemoFile::map_extra(std::size_t bytes) const {
  constexpr off_t kOffset = 4 << 20;  // Beyond any memo. The gap takes no memory.
  // The pages are taken now, since a store to one for which there is no room would kill the process.
  if (fallocate(file_.get(), 0, kOffset, static_cast<off_t>(bytes)) != 0)
    return system_failure("extend", path_.native());
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), kOffset);
  if (start == MAP_FAILED) return system_failure("map", path_.native());
  return std::shared_ptr<std::uint8_t>(static_cast<std::uint8_t*>(start),
                                       [bytes](std::uint8_t* mapped) { munmap(mapped, bytes); });
}

Result<> MemoFile::write(std::string_view memo) const {
  return write_at(file_, path_, 0,
                  encode(encode(MemoRecord{data_folder_, machine_boot_, std::string(memo)})));
}

}  // namespace heliostat
