// The bytes of a file or pipe, decompressed if it is gzip or zstd.
#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "base/result.h"

namespace heliostat {

class InputFile {
 public:
  static Result<std::unique_ptr<InputFile>> open(const std::filesystem::path& path);

  virtual ~InputFile() = default;
  // Gives 0 only at the end. A compressed stream that is damaged, cut short or followed by other data is an
  // error, which names the cause but not the file.
  virtual Result<std::size_t> read(std::span<char> out) = 0;
};

}  // namespace heliostat
