#pragma once

#include <deque>

#include "base/units.h"
#include "control/planner/wire.h"

namespace heliostat::planning {

// The ports on which planner shards have lately started a mirror.
class Suggestions {
 public:
  Suggestions(std::size_t tors, Duration life) : life_(life), lanes_(2 * tors) {}

  void add(Time now, Wire wire) {
    expire(now);
    mark(wire, true);
    added_.emplace_back(now, wire);
  }
  void expire(Time now) {
    for (; !added_.empty() && added_.front().first + life_ <= now; added_.pop_front())
      mark(added_.front().second, false);
  }

  // Those of `lanes` that were suggested for the pair. Failing that, those that were suggested for no other
  // pair at its ends, or else all.
  [[nodiscard]] LaneSet narrow(TorPair pair, LaneSet lanes) const {
    if (added_.empty()) return lanes;
    const LaneSet from = lanes_[sender(pair.src)];
    const LaneSet to = lanes_[receiver(pair.dst)];
    if (const LaneSet own = lanes & from & to; own != 0) return own;
    const LaneSet unclaimed = lanes & ~(from | to);
    return unclaimed != 0 ? unclaimed : lanes;
  }

 private:
  void mark(Wire wire, bool suggested) {
    assign(lanes_[sender(wire.src)], wire.lane, suggested);
    assign(lanes_[receiver(wire.dst)], wire.lane, suggested);
  }

  Duration life_;
  IdVector<End, LaneSet> lanes_;
  std::deque<std::pair<Time, Wire>> added_;
};

}  // namespace heliostat::planning
