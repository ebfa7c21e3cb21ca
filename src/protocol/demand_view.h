// Demand, as a client reads it from a collector.
#pragma once

#include <vector>

#include "fabric/demand.h"

namespace heliostat {

// A place in the sequence of rows that one boot of a collector has kept for its clients.
struct TapPosition {
  Incarnation collector;
  std::uint64_t batch = 0;
};

struct ReadDemand {
  // Asks for the rows that have changed since then, and has the collector keep later ones for a few seconds.
  std::optional<TapPosition> after;
};

struct HostHeard {
  HostId host;
  Time at;  // When its last row was measured.

  [[nodiscard]] bool well_formed() const { return is_plausible(at); }
};

// Its times are by the collector's clock.
struct DemandView {
  Time as_of;
  std::uint64_t first_batch = 0;
  TapPosition next;
  bool whole =
      false;  // It has each fresh row as it is now, since the changes were not asked for, or not kept.
  bool more = false;  // It is full, so ask again at once.
  DemandRows rows;
  std::vector<Time> measured_at;  // Of `rows`.
  std::vector<HostHeard> hosts;   // Those that report to this collector, in order.

  [[nodiscard]] bool well_formed() const {
    return is_plausible(as_of) && measured_at.size() == rows.size() &&
           std::ranges::all_of(measured_at, [](Time at) { return is_plausible(at); });
  }
};

}  // namespace heliostat
