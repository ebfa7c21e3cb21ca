// File descriptors, and the system calls on them.
#pragma once

#include <sys/types.h>

#include <filesystem>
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
// The same for the folder that holds `path`, where that can be done: a folder of the user's may be
// unreadable, or on a file system that cannot sync one.
Result<> sync_folder_of(const std::filesystem::path& path);

// `file` is new, and is or will be at `path`. Root acts for whoever owns the file that it replaces, or else
// the folder above. It may be unable to, as over NFS, and a folder that is open to all, like /tmp, names
// nobody.
void give_to_owner_of(const std::filesystem::path& path, const Descriptor& file);
// The same for a folder that has just been made.
void give_folder_to_owner(const std::filesystem::path& path);

// Creates the folder and its parents, durably, if they are missing. Refuses a link that leads nowhere, since
// its target may be on a disk that is not mounted.
Result<> make_folder(const std::filesystem::path& path, mode_t mode);

// Unlike std::filesystem::canonical(), this also follows a link that leads nowhere.
std::filesystem::path end_of_links(std::filesystem::path path);

// Call it first. A closed standard stream stays unusable, but no file opened later can take its number.
void reserve_standard_streams();

}  // namespace heliostat
