// Times that users give as Unix time in seconds.
#pragma once

#include <optional>

#include "base/units.h"

namespace heliostat {

inline constexpr double kLatestUnixTime = 7'258'118'400;  // The year 2200.

// To the millisecond, so that every machine reads the same instant from the same text.
inline std::optional<Time> start_time(std::optional<double> at) {
  if (!at) return std::nullopt;
  return Time(std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(*at)));
}

}  // namespace heliostat
