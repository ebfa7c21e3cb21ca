// The limits that every TOML text must keep before the parser sees it.
#pragma once

#include <string_view>

#include "base/result.h"

namespace heliostat {

inline constexpr std::size_t kMaxTomlBytes = 16 << 20;
// Strings cost the parser little for their size, and one may hold a whole cabling.
inline constexpr std::size_t kMaxTomlBytesWithStrings = 128 << 20;
// In one key, together with the keys of the inline tables around it.
inline constexpr std::size_t kMaxTomlDots = 200;
inline constexpr std::size_t kMaxTomlDotsInAllKeys = 200'000;

// toml++ limits the nesting of brackets. But it makes a table of each part of a dotted key, and overflows the
// stack if those nest deeply enough. `name` stands for the file in errors.
Result<> check_toml_limits(std::string_view text, std::string_view name);

}  // namespace heliostat
