// Where a controller keeps Boot::memo, and a switch agent its CleanStops: a file in memory, which outlives
// its process but not the machine's boot.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "runtime/system/files.h"

namespace heliostat {

class MemoFile {
 public:
  // This user's, in /dev/shm.
  static std::filesystem::path usual_folder();

  // `identity` is the same for every process that acts as this replica, whichever copy of its data it has.
  // Fails unless `folder` is in memory and only this user may write there. Deletes other memos whose
  // `data_folder` no longer exists. A `spare` finds only what it wrote as one: a forced resume gives that
  // mark to the replicas that it gives up, which must not elect a leader of their own.
  static Result<MemoFile> open(const std::filesystem::path& folder, std::string_view identity,
                               const std::filesystem::path& data_folder, bool spare = false);

  // As the last process left it. Empty if there was none since the machine started.
  [[nodiscard]] const std::string& found() const { return found_; }
  // Whether no other process had it open by then, not even one that is paused.
  [[nodiscard]] bool was_abandoned() const { return abandoned_; }
  // In one step, even if the process is killed.
  Result<> write(std::string_view memo) const;
  // Maps so many bytes of the same file, apart from the memo, for what changes too often to write. They hold
  // what the last process left there. The mapping lasts as long as the pointer.
  Result<std::shared_ptr<std::uint8_t>> map_extra(std::size_t bytes) const;
  // Makes it the memo of a process that was started with this mark. Only for a replica that is no member.
  Result<> mark(bool spare);

 private:
  std::filesystem::path path_;
  Descriptor file_;
  std::string data_folder_;
  std::string machine_boot_;
  std::string found_;
  bool abandoned_ = false;
};

}  // namespace heliostat
