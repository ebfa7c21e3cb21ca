// A file that appears under its name only when it is complete.
#pragma once

#include <sys/stat.h>

#include <memory>

#include "base/files.h"

namespace heliostat {

// Bytes go to a draft beside the file, which commit() syncs and renames. So readers, and a power loss, find
// the old contents or the new. Destruction before that removes the draft. Not thread-safe.
class AtomicFile {
 public:
  // The draft's name is `path` followed by `suffix`. A link at `path` is replaced, not followed. Made by
  // root, the file gets the owner of the one that it replaces, or else of its folder.
  static Result<std::unique_ptr<AtomicFile>> create(const std::filesystem::path& path,
                                                    std::string_view suffix, mode_t mode);

  AtomicFile(std::filesystem::path path, std::filesystem::path draft, Descriptor file)
      : path_(std::move(path)), draft_(std::move(draft)), file_(std::move(file)) {}
  AtomicFile(const AtomicFile&) = delete;
  ~AtomicFile();

  [[nodiscard]] const std::filesystem::path& draft() const { return draft_; }
  Result<> take_owner_and_mode(const struct stat& model);
  Result<> append(std::string_view bytes);  // Unbuffered.
  // Waits until the device has what was appended so far. That makes nothing durable.
  Result<> drain();
  // The new name is durable once its folder is synced.
  Result<> commit();
  // The same, but false, with nothing done, if the file exists by now.
  Result<bool> commit_if_new();
  // Readers find the old contents or the new, but a power loss may leave neither.
  Result<> commit_unsynced();

 private:
  std::filesystem::path path_;
  std::filesystem::path draft_;  // Empty once committed.
  Descriptor file_;
  off_t size_ = 0;
};

}  // namespace heliostat
