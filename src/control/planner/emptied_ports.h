#pragma once

#include "base/units.h"
#include "control/planner/wire.h"

namespace heliostat::planning {

// The ports that lost their circuits in the last period or two. A switch turns a mirror ahead of its stage
// only on a port that is empty in the committed wiring, and these may not be yet.
class EmptiedPorts {
 public:
  EmptiedPorts(std::size_t tors, Duration period) : period_(period), ends_(2 * tors) {}

  void add(Port port) { ends_[port.end].newer |= only(port.lane); }
  [[nodiscard]] LaneSet at(End end) const { return ends_[end].newer | ends_[end].older; }
  void prefetch(End end) const { prefetch_line(ends_[end]); }

  // Returns how many ends it visited.
  std::int64_t forget_old(Time now) {
    if (now < aged_at_ + period_) return 0;
    const bool all_old = now >= aged_at_ + 3 * period_;
    aged_at_ = now;
    for (Lanes& lanes : ends_) lanes = {.older = all_old ? 0 : lanes.newer};
    return std::ssize(ends_);
  }

 private:
  struct Lanes {
    LaneSet newer = 0;
    LaneSet older = 0;
  };

  Duration period_;
  Time aged_at_ = kLongAgo;
  IdVector<End, Lanes> ends_;
};

}  // namespace heliostat::planning
