#include "runtime/system/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/atomic_file.h"

namespace heliostat {

namespace {

// With `like`, the new file takes that one's owner and exact mode.
Result<> write_and_rename(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                          const struct stat* like) {
  const std::unique_ptr<AtomicFile> file = HELIO_TRY(AtomicFile::create(path, kUnfinishedSuffix, mode));
  if (like != nullptr) HELIO_TRY(file->take_owner_and_mode(*like));
  // The kernel caches a file in pieces the size of the writes that made it, and later syncs walk a whole
  // piece.
  constexpr std::size_t kPiece = 8 << 10;
  // A sync of the log waits behind whatever the device has queued, so it is given no more than this at a
  // time.
  constexpr std::size_t kMostQueued = 256 << 10;
  for (std::size_t at = 0; at < bytes.size(); at += kPiece) {
    if (at > 0 && at % kMostQueued == 0) HELIO_TRY(file->drain());
    HELIO_TRY(file->append(bytes.substr(at, kPiece)));
  }
  return file->commit();
}

// There is no file to lock yet, so each writer has a draft of its own. False if another was first.
Result<bool> create_if_new(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  const std::string suffix = fmt::format(".{}{}", gettid(), kUnfinishedSuffix);
  const std::unique_ptr<AtomicFile> file = HELIO_TRY(AtomicFile::create(path, suffix, mode));
  HELIO_TRY(file->append(bytes));
  return file->commit_if_new();
}

// An edit replaces the file, so a lock that was waited for may be on one that has lost the name.
Result<Descriptor> lock_current_file(const std::filesystem::path& path, struct stat& named) {
  for (;;) {
    // Some file systems lock only what is open for writing.
    Descriptor file = HELIO_TRY(open_file(path, access(path.c_str(), W_OK) == 0 ? O_RDWR : O_RDONLY));
    struct stat locked{};
    if (TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)) != 0 || fstat(file.get(), &locked) != 0 ||
        stat(path.c_str(), &named) != 0)
      return system_failure("lock", path.native());
    if (locked.st_dev == named.st_dev && locked.st_ino == named.st_ino) return file;
  }
}

}  // namespace

Result<> replace_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  return write_and_rename(path, bytes, mode, nullptr);
}

Result<> edit_whole_file(const std::filesystem::path& path,
                         const std::function<Result<std::string>(const std::string&)>& edit) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) return failed("cannot open {}: {}", path.native(), error.message());
  struct stat old{};
  const Descriptor lock = HELIO_TRY(lock_current_file(target, old));
  const std::string before = HELIO_TRY(read_whole_file(target));
  const std::string after = HELIO_TRY(edit(before));
  if (after == before) return {};
  // Root may write to anything, so the mode counts too.
  if ((old.st_mode & (S_IWUSR | S_IWGRP | S_IWOTH)) == 0 || access(target.c_str(), W_OK) != 0)
    return failed("{}: is read-only", target.native());
  HELIO_TRY(write_and_rename(target, after, kPrivateFile, &old));
  return sync_folder_of(target);
}

Result<> save_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                         const std::function<Result<>(const std::string&)>& may_replace) {
  // The kernel follows the links first, so its refusals hold: of a loop, and of a stranger's link in /tmp.
  if (struct stat old{}; stat(path.c_str(), &old) == 0) {
    if (!S_ISREG(old.st_mode)) return bad_input("{}: is not a regular file", path.native());
  } else if (errno != ENOENT) {
    return system_failure("create", path.native());
  } else if (const std::filesystem::path target = end_of_links(path);
             HELIO_TRY(create_if_new(target, bytes, mode))) {
    return sync_folder_of(target);
  }
  return edit_whole_file(path, [&](const std::string& held) -> Result<std::string> {
    if (may_replace) HELIO_TRY(may_replace(held));
    return std::string(bytes);
  });
}

Result<> make_private_folder(const std::filesystem::path& path) { return make_folder(path, S_IRWXU); }

}  // namespace heliostat
