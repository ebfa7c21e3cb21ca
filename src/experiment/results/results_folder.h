// A folder that one command has to itself, and in which it replaces only what Heliostat wrote.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/files.h"

namespace heliostat {

// A file is removed only if a checksum shows it to be as a run left it. Its seal does that after a kill, and
// a hidden list does in a copy of the folder. One that only begins like a result is set aside. Not
// thread-safe.
class ResultsFolder {
 public:
  using Checksums = std::map<std::string, std::string, std::less<>>;  // By file name.

  // What will be written.
  enum class Use : std::uint8_t {
    kRecording,  // Of a cluster that is already up.
    kRun,        // The same, with the nodes' log.
    kComparison,
    kCapacity,  // Leaves the results of the other uses alone.
  };

  // Creates the folder if need be, and locks it until destruction. Fails if the use would replace one of
  // `inputs`, or a file of the user's. Changes no existing file.
  static Result<std::shared_ptr<ResultsFolder>> claim(const std::filesystem::path& folder, Use use,
                                                      const std::vector<std::filesystem::path>& inputs);

  ResultsFolder(std::filesystem::path path, Descriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}
  ResultsFolder(const ResultsFolder&) = delete;
  // Lists what has been written since make_room_for_log() or clear().
  ~ResultsFolder();

  // For the files that nodes write before there are results. The earlier log is set aside until clear().
  Result<> make_room_for_log();
  // Removes the earlier results, the summary first. A second call does nothing.
  Result<> clear();
  // An empty folder inside this one, for results that must wait for others before they replace any.
  [[nodiscard]] Result<std::filesystem::path> make_draft() const;
  // Clears this folder, and moves those results in, the summary last.
  Result<> adopt_draft();

 private:
  // Files that were edited or added since the claim are to be set aside, if they are in the way.
  void spare_edits();

  std::filesystem::path path_;
  Descriptor lock_;
  std::vector<std::filesystem::path> earlier_;
  std::vector<std::filesystem::path> unproven_;
  std::vector<std::string_view> to_list_;  // What the use writes.
  Checksums left_alone_;                   // The results of other uses.
  Checksums listed_;                       // What the folder's list holds now.
  bool logging_ = false;
  bool cleared_ = false;
};

}  // namespace heliostat
