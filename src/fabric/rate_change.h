// Which changes of a pair's rate are worth acting on at once. A ToR's meter takes a sample for each, and a
// feeder ends a step.
#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/units.h"

namespace heliostat {

// A lesser change cannot matter much to a circuit.
inline bool is_large_change(Rate change, Rate link) { return std::abs(change.value) * 8 >= link.value; }

// A rate that keeps swinging is averaged anyway, so a further swing can wait unless it doubles or halves.
inline bool is_urgent_change(Rate from, Rate to, Duration since_last, Rate link) {
  constexpr Duration kRestlessFor = 20ms;
  return is_large_change(to - from, link) &&
         (std::min(from, to) * 2 <= std::max(from, to) || since_last > kRestlessFor);
}

}  // namespace heliostat
