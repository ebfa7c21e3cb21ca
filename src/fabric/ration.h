// What a leader that is late asks of the ToR hosts. See journal/rations.md.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// Under a ration, a host leaves the new pairs that are least likely to repay a circuit out of its rows, until
// they have shown that they last.
struct Ration {
  static constexpr Duration kLongest = 24h;

  // From a report until its circuit is lit, as the leader has lately measured it.
  Duration delay{};
  // Each ToR may name one unproven pair in so long, on average. Zero is no limit.
  Duration interval{};

  // The unit of time in which a ration is reviewed and pairs age. It is the time that a move takes, but with
  // fast optics no less than a ration takes to reach the hosts.
  static Duration period(Duration flight_time) { return std::max<Duration>(flight_time, 10ms); }

  [[nodiscard]] bool well_formed() const {
    return delay >= 0s && delay <= kLongest && interval >= 0s && interval <= kLongest;
  }
  friend bool operator==(const Ration&, const Ration&) = default;
};

}  // namespace heliostat
