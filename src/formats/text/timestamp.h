#pragma once

#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace heliostat {

inline constexpr Duration kLatestTimestamp = std::chrono::years(200);

// "2024-06-28 23:17:41.250", with or without the fraction and a zone such as Z or +02:00, or seconds or 13
// digits of milliseconds as a number; gives the time since 1970. Gives 0 for the ways in which tools print a
// time that they lack. An error names the cause only.
Result<Duration> parse_timestamp(std::string_view text);

// Whether a time that parse_timestamp() took is a date with no zone.
bool may_be_local_time(std::string_view text);

}  // namespace heliostat
