// Where a user asked for output to go.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/files.h"

namespace heliostat {

// A file is written as "NAME.partial-PID", which commit() renames, durably. A link is followed, even to a
// file that does not exist yet. Standard output, pipes and devices are written directly.
class OutputFile {
 public:
  static Result<std::unique_ptr<OutputFile>> create(const std::filesystem::path& path);

  virtual ~OutputFile() = default;
  virtual Result<> write(std::string_view text) = 0;
  virtual Result<> commit() = 0;
};

// True for "-", and for any other name of it, such as /dev/stdout.
bool is_standard_output(const std::filesystem::path& path);

// Whether the regular expression matches somewhere in the first kilobyte of a regular file.
bool begins_like(const std::filesystem::path& path, std::string_view pattern);

// An error if `output` is a file with something in it, and does not begin like what is to be written there.
// `kind` names that, as in "a trace".
Result<> refuse_to_replace_other(const std::filesystem::path& output, std::string_view kind,
                                 std::string_view pattern);

// An error if `output` is the same file as `input`.
Result<> refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& output);

}  // namespace heliostat
