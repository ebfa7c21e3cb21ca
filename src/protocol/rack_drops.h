#pragma once

#include "base/id_limits.h"
#include "base/units.h"

namespace heliostat {

// Operators are shown the drops of this long.
inline constexpr Duration kDropWindow = 10s;

// What one rack has dropped in some span of time.
struct RackDrops {
  TorId tor;
  Bytes bytes;
  Bytes as_receiver;  // The part that was on its way to this rack, or through it. Only emulated ToRs tell.

  [[nodiscard]] bool well_formed() const { return is_tor(tor); }
  friend bool operator==(const RackDrops&, const RackDrops&) = default;
};

}  // namespace heliostat
