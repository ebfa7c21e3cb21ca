// Where a user asked for output to go.
#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/files.h"

namespace heliostat {

// A file is written as "NAME.partial-PID", which commit() renames, durably, and Ctrl-C removes. A link is
// followed, even to a file that does not exist yet. Standard output, pipes and devices are written directly.
class OutputFile {
 public:
  static Result<std::unique_ptr<OutputFile>> create(const std::filesystem::path& path);

  virtual ~OutputFile() = default;
  virtual Result<> write(std::string_view text) = 0;
  virtual Result<> commit() = 0;
  // Whether it is written directly.
  [[nodiscard]] virtual bool is_stream() const { return false; }
};

// True for "-", and for any other name of it, such as /dev/stdout.
bool is_standard_output(const std::filesystem::path& path);

// An error if `output` is the same file as `input`.
Result<> refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& output);

}  // namespace heliostat
