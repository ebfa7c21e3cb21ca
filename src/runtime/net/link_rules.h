// Which processes connect to which, and how often they may write.
#pragma once

#include <vector>

#include "protocol/pace.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// Two processes share one connection, and the same one of them always opens it. The other cannot send until
// then.
bool dials(NodeId self, NodeId peer);

// Whether the connection carries arrivals, reports, consensus or commands. These are few, and a stall on one
// holds up many ToRs.
bool on_control_path(Role one, Role other);

// The peers that `self` dials before it has anything to send, and again whenever the connection breaks.
std::vector<NodeId> standing_peers(const Cluster& cluster, NodeId self);

// Both as in protocol/pace.h, for the cluster's packet budget.
Duration write_gap(const Roster& roster, const Fabric& fabric, Role role);
Pace pace_between(const Cluster& cluster, Role one, Role other);

}  // namespace heliostat
