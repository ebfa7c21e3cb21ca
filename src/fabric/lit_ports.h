// On which fabrics the default policy keeps the demand-aware ports lit, with or without traffic.
#pragma once

#include "fabric/fabric.h"

namespace heliostat {

// From this flight time on, optics are slow. No buffer then bridges the wait for a port to light, while the
// commit and the release that a lit port adds to a move are a few percent of it. See journal/slow-optics.md.
inline constexpr Duration kSlowFlight = 40ms;

// Whether it does so for that reason, if moves take `flight`. A lit port is of use only where ToRs relay.
inline bool is_slow_for(const Fabric& fabric, Duration flight) {
  return flight >= kSlowFlight && fabric.relays_over_circuits();
}

inline bool keeps_ports_lit(const Fabric& fabric) {
  return fabric.planner.fill_from_percent == 0 || is_slow_for(fabric, fabric.flight_time());
}

}  // namespace heliostat
