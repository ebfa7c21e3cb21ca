// Which processes connect to which, and how often they may write.
#pragma once

#include <vector>

#include "live/cluster/cluster.h"

namespace heliostat {

// Two processes share one connection, and the same one of them always opens it. The other cannot send until
// then.
bool dials(NodeId self, NodeId peer);

// Whether the connection carries arrivals, reports, consensus or commands. These are few, and a stall on one
// holds up many ToRs.
bool on_control_path(Role one, Role other);

// The peers that `self` dials before it has anything to send, and again whenever the connection breaks.
std::vector<NodeId> standing_peers(const Cluster& cluster, NodeId self);

// The mean time between writes on each busy connection of a role that keeps it within the packet budget.
Duration write_gap(const Roster& roster, const Fabric& fabric, Role role);

// When one connection may be written to. A frame that finds it idle never waits.
class Pace {
 public:
  // Urgent writes that may follow each other at once, after a lull.
  static constexpr int kBurst = 8;

  // The same at both ends, and slow enough for the busier one. But a switch has one leader and a host one
  // collector, so those connections keep the pace of the leader or the collector.
  Pace(const Cluster& cluster, Role one, Role other);

  [[nodiscard]] Time due(bool urgent) const {
    const Time earliest = paid_until_ - (kBurst - 1) * gap_;
    return urgent ? earliest : std::max(earliest, last_write_ + hold_);
  }
  void wrote(Time now) {
    last_write_ = now;
    paid_until_ = std::max(paid_until_, now) + gap_;
  }

 private:
  Duration gap_{};
  Duration hold_{};  // After a write, for frames that are not urgent.
  Time last_write_;
  Time paid_until_;  // Each write costs one gap.
};

}  // namespace heliostat
