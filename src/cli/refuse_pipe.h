#pragma once

#include <filesystem>

#include "base/result.h"

namespace heliostat {

// For a file that a command reads twice. A pipe would be empty the second time, which is valid TOML.
inline Result<> refuse_pipe(const std::string& path) {
  std::error_code missing;
  if (!std::filesystem::is_fifo(path, missing)) return {};
  return bad_input("{}: this command reads it more than once, so it must be a file, not a pipe", path);
}

}  // namespace heliostat
