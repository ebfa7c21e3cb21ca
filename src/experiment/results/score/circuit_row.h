#pragma once

#include <cstdint>
#include <limits>
#include <string_view>

#include "base/ids.h"

namespace heliostat {

inline constexpr std::string_view kCircuitsHeader = "spine,src,dst,epoch,up_us,down_us\n";

// A stretch in which a ToR could send on a circuit. Rows sort by the time they came up.
struct CircuitRow {
  static constexpr std::int64_t kUnknown = std::numeric_limits<std::int64_t>::min();

  std::int64_t up_us = 0;
  std::int64_t down_us = 0;
  SpineId spine;
  TorId src;
  TorId dst;
  Epoch epoch;
  std::int64_t needed_us = kUnknown;  // When the ToR saw the need. Not in circuits.csv.
  bool unneeded = false;              // The leader knew that it met no need. Not there either.

  friend auto operator<=>(const CircuitRow&, const CircuitRow&) = default;
};

}  // namespace heliostat
