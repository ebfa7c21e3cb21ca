#include "live/system/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace heliostat {

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

std::unexpected<Error> system_failure(std::string_view action, std::string_view subject) {
  return failed("cannot {} {}: {}", action, subject, std::system_category().message(errno));
}

Result<Descriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int number = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (number < 0) return system_failure("open", path.native());
  return Descriptor(number);
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const Descriptor file = HELIO_TRY(open_file(path, O_RDONLY));
  std::string bytes;
  std::array<char, 1 << 16> block{};
  while (const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), block.data(), block.size()))) {
    if (count < 0) return system_failure("read", path.native());
    bytes.append(block.data(), static_cast<std::size_t>(count));
  }
  return bytes;
}

Result<> write_at(const Descriptor& file, const std::filesystem::path& path, off_t offset,
                  std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(file.get(), bytes.data(), bytes.size(), offset));
    if (count < 0) return system_failure("write", path.native());
    bytes.remove_prefix(static_cast<std::size_t>(count));
    offset += count;
  }
  return {};
}

Result<> sync_data(const Descriptor& file, const std::filesystem::path& path) {
  if (TEMP_FAILURE_RETRY(fdatasync(file.get())) != 0) return system_failure("sync", path.native());
  return {};
}

Result<> sync_path(const std::filesystem::path& path) {
  const Descriptor file = HELIO_TRY(open_file(path, O_RDONLY));
  if (TEMP_FAILURE_RETRY(fsync(file.get())) != 0) return system_failure("sync", path.native());
  return {};
}

namespace {

// With `like`, the new file takes that one's owner and exact mode.
Result<> write_and_rename(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                          const struct stat* like) {
  const std::filesystem::path unfinished = path.native() + std::string(kUnfinishedSuffix);
  unlink(unfinished.c_str());  // A leftover would keep its old mode.
  const Descriptor file = HELIO_TRY(open_file(unfinished, O_WRONLY | O_CREAT | O_EXCL, mode));
  if (like != nullptr && (fchown(file.get(), like->st_uid, like->st_gid) != 0 ||
                          fchmod(file.get(), like->st_mode & ALLPERMS) != 0)) {
    const std::unexpected<Error> failure = system_failure("keep the owner and mode of", path.native());
    unlink(unfinished.c_str());
    return failure;
  }
  // The kernel caches a file in pieces the size of the writes that made it, and later syncs walk a whole
  // piece.
  constexpr std::size_t kPiece = 8 << 10;
  for (std::size_t at = 0; at < bytes.size(); at += kPiece)
    HELIO_TRY(write_at(file, unfinished, static_cast<off_t>(at), bytes.substr(at, kPiece)));
  HELIO_TRY(sync_data(file, unfinished));
  if (rename(unfinished.c_str(), path.c_str()) != 0) return system_failure("replace", path.native());
  return {};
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
  return sync_path(target.parent_path());
}

Result<> make_private_folder(const std::filesystem::path& path) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return {};
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  HELIO_TRY(make_private_folder(parent));
  // Another process may be making it too.
  if (mkdir(path.c_str(), S_IRWXU) != 0 && (errno != EEXIST || !std::filesystem::is_directory(path, ignored)))
    return system_failure("create the folder", path.native());
  return sync_path(parent);
}

}  // namespace heliostat
