#include "base/atomic_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <utility>

namespace heliostat {

Result<std::unique_ptr<AtomicFile>> AtomicFile::create(const std::filesystem::path& path,
                                                       std::string_view suffix, mode_t mode) {
  const std::filesystem::path draft = path.native() + std::string(suffix);
  unlink(draft.c_str());  // A leftover would keep its old mode.
  Descriptor file(TEMP_FAILURE_RETRY(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)));
  if (file.get() < 0) return failed("{}: cannot create: {}", path.native(), std::strerror(errno));
  give_to_owner_of(path, file);
  return std::make_unique<AtomicFile>(path, draft, std::move(file));
}

AtomicFile::~AtomicFile() {
  if (!draft_.empty()) unlink(draft_.c_str());
}

Result<> AtomicFile::take_owner_and_mode(const struct stat& model) {
  if (fchown(file_.get(), model.st_uid, model.st_gid) != 0 ||
      fchmod(file_.get(), model.st_mode & ALLPERMS) != 0)
    return system_failure("keep the owner and mode of", path_.native());
  return {};
}

Result<> AtomicFile::append(std::string_view bytes) {
  HELIO_TRY(write_at(file_, path_, size_, bytes));
  size_ += std::ssize(bytes);
  return {};
}

Result<> AtomicFile::drain() {
  // A failed write is reported only once, so commit() would not see it.
  if (sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0 &&
      errno != ENOSYS && errno != EINTR)
    return system_failure("write", path_.native());
  return {};
}

Result<> AtomicFile::commit() {
  // fdatasync() may leave out the owner and mode.
  if (TEMP_FAILURE_RETRY(fsync(file_.get())) != 0) return system_failure("sync", path_.native());
  return commit_unsynced();
}

Result<bool> AtomicFile::commit_if_new() {
  if (TEMP_FAILURE_RETRY(fsync(file_.get())) != 0) return system_failure("sync", path_.native());
  if (link(draft_.c_str(), path_.c_str()) == 0) {
    unlink(std::exchange(draft_, {}).c_str());
    return true;
  }
  if (errno == EEXIST) return false;
  // Some file systems have no hard links. There the writers take turns by locking the folder.
  const Descriptor folder = HELIO_TRY(open_file(path_.parent_path() / ".", O_RDONLY | O_DIRECTORY));
  std::ignore = TEMP_FAILURE_RETRY(flock(folder.get(), LOCK_EX));
  if (access(path_.c_str(), F_OK) == 0) return false;
  HELIO_TRY(commit_unsynced());
  return true;
}

Result<> AtomicFile::commit_unsynced() {
  if (rename(draft_.c_str(), path_.c_str()) != 0) return system_failure("replace", path_.native());
  draft_.clear();
  return {};
}

}  // namespace heliostat
