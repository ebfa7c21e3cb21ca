#pragma once

#include <compare>
#include <cstdint>

#include "base/units.h"

namespace heliostat {

// Names a flow with no duration. Its line is not enough, as a cluster outlasts a replay, and so may a flow.
struct FlowId {
  std::uint64_t line = 0;  // Of the trace.
  Time began;              // By its source's clock.

  friend auto operator<=>(const FlowId&, const FlowId&) = default;
};

}  // namespace heliostat
