// A file that appears under its name only when it is complete.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/result.h"

namespace heliostat {

// Text goes to "NAME.partial-PID", which commit() renames, durably. Until then an older file of that name
// is untouched, and destruction removes the partial one. Standard output, pipes and devices are written
// directly.
class OutputFile {
 public:
  static Result<std::unique_ptr<OutputFile>> create(const std::filesystem::path& path);

  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  ~OutputFile();

  Result<> write(std::string_view text);
  Result<> commit();

 private:
  [[nodiscard]] std::unexpected<Error> write_error() const;

  std::filesystem::path path_;
  std::filesystem::path partial_;  // Empty if there is nothing to rename or remove.
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, std::fclose};
};

// True for "-", and for any other name of it, such as /dev/stdout.
bool is_standard_output(const std::filesystem::path& path);

// Makes the entries of the folder that holds `path` durable.
Result<> sync_folder_of(const std::filesystem::path& path);

// An error if `output` is the same file as `input`.
Result<> refuse_to_replace(const std::filesystem::path& input, const std::filesystem::path& output);

}  // namespace heliostat
