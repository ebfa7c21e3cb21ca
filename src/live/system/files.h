// File descriptors, and whole files.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace heliostat {

// Owns an open file or socket.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

inline constexpr mode_t kPrivateFile = 0600;
inline constexpr mode_t kPublicFile = 0644;

// "cannot ACTION SUBJECT: " and what errno says.
std::unexpected<Error> system_failure(std::string_view action, std::string_view subject);

Result<Descriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode = kPrivateFile);
Result<std::string> read_whole_file(const std::filesystem::path& path);
// `path` names the file in errors.
Result<> write_at(const Descriptor& file, const std::filesystem::path& path, off_t offset,
                  std::string_view bytes);
Result<> sync_data(const Descriptor& file, const std::filesystem::path& path);
// Makes a file, or a folder's entries, durable.
Result<> sync_path(const std::filesystem::path& path);

// What replace_whole_file() adds to a name while it writes.
inline constexpr std::string_view kUnfinishedSuffix = ".unfinished";
// Readers, and a power loss, find the old contents or the new. Durable once the folder is synced.
Result<> replace_whole_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode);
// Replaces a file that belongs to the user with what `edit` makes of it, as atomically, and durably. Follows
// links, keeps the mode and owner, and refuses a read-only file. Edits of one file take turns.
Result<> edit_whole_file(const std::filesystem::path& path,
                         const std::function<Result<std::string>(const std::string&)>& edit);

// Creates the folder and its parents, durably, if they are missing. Only the owner may enter a new one.
Result<> make_private_folder(const std::filesystem::path& path);

}  // namespace heliostat
