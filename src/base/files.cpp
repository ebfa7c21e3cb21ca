#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <tuple>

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

Result<> sync_folder_of(const std::filesystem::path& path) {
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  const Descriptor file(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file.get() >= 0 && TEMP_FAILURE_RETRY(fsync(file.get())) == 0) return {};
  return errno == EACCES || errno == EINVAL ? Result<>() : system_failure("sync", folder.native());
}

void give_to_owner_of(const std::filesystem::path& path, const Descriptor& file) {
  if (geteuid() != 0) return;
  struct stat model{};
  const bool replaces = lstat(path.c_str(), &model) == 0 && S_ISREG(model.st_mode);
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  if (replaces || (stat(folder.c_str(), &model) == 0 && (model.st_mode & S_IWOTH) == 0))
    std::ignore = fchown(file.get(), model.st_uid, model.st_gid);
}

void give_folder_to_owner(const std::filesystem::path& path) {
  if (geteuid() == 0)
    give_to_owner_of(path, Descriptor(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)));
}

Result<> make_folder(const std::filesystem::path& path, mode_t mode) {
  std::error_code error;
  if (path.empty() || is_directory(path, error)) return {};
  if (const std::filesystem::path target = read_symlink(path, error); !error)
    return bad_input("{}: is a link to {}, which is not an existing folder", path.native(), target.native());
  HELIO_TRY(make_folder(path.parent_path(), mode));
  // Another process may be making it too.
  if (mkdir(path.c_str(), mode) != 0 && (errno != EEXIST || !is_directory(path, error)))
    return system_failure("create the folder", path.native());
  return sync_folder_of(path);
}

std::filesystem::path end_of_links(std::filesystem::path path) {
  constexpr int kMostLinks = 40;  // As in the kernel.
  for (int followed = 0; followed < kMostLinks; ++followed) {
    std::error_code no_link;
    const std::filesystem::path target = read_symlink(path, no_link);
    if (no_link) break;
    path = path.parent_path() / target;
  }
  return path;
}

void reserve_standard_streams() {
  // open() takes the lowest free number, and O_PATH allows neither reading nor writing.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_PATH);
  }
}

}  // namespace heliostat
