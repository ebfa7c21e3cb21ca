#pragma once

#include <filesystem>

#include "base/result.h"

namespace heliostat {

inline constexpr std::uintmax_t kMostLogBytes = 16 << 20;

// If the log has passed `most` bytes, moves it (or the end of a far longer one) to PATH.1, in place of what
// was there, and empties it. Its writers keep it open for appending, so it cannot be renamed. It is emptied
// even if the copy fails.
Result<> limit_log(const std::filesystem::path& path, std::uintmax_t most = kMostLogBytes);

}  // namespace heliostat
