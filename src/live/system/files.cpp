#include "live/system/files.h"

#include <fcntl.h>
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

Result<> replace_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  const std::filesystem::path unfinished = path.native() + std::string(kUnfinishedSuffix);
  unlink(unfinished.c_str());  // A leftover would keep its old mode.
  const Descriptor file = HELIO_TRY(open_file(unfinished, O_WRONLY | O_CREAT | O_EXCL, mode));
  // The kernel caches a file in pieces the size of the writes that made it, and later syncs walk a whole
  // piece.
  constexpr std::size_t kPiece = 8 << 10;
  for (std::size_t at = 0; at < bytes.size(); at += kPiece)
    HELIO_TRY(write_at(file, unfinished, static_cast<off_t>(at), bytes.substr(at, kPiece)));
  HELIO_TRY(sync_data(file, unfinished));
  if (rename(unfinished.c_str(), path.c_str()) != 0) return system_failure("replace", path.native());
  return {};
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
