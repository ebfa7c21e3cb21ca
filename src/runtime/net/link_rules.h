// Which processes connect to which, and how often they may write.
#pragma once

#include <optional>
#include <vector>

#include "protocol/pace.h"
#include "runtime/cluster/cluster.h"
#include "runtime/net/crowding.h"
#include "runtime/net/gateway_range.h"
#include "runtime/net/host_ends.h"

namespace heliostat {

// Two processes share one connection, and the same one of them always opens it. The other cannot send until
// then.
bool dials(NodeId self, NodeId peer);

// After a connection has broken or a dial has failed, to a peer that has been out of reach for so long.
Duration pause_between_dials(const Roster& roster, Role self, Duration down_for);

// The least wait before a lost packet is sent again. Empty for a connection that keeps the usual one.
std::optional<Duration> resend_floor(const Fabric& fabric, Role one, Role other, bool small_packets);

// The gateways that a host uses for those connections. With emulated hosts, the first half carry only
// control and the others only frames, provided that each half has one to spare.
GatewayRange gateways_for(const Cluster& cluster, Connections connections);

// The peers that `self` dials before it has anything to send, and again whenever the connection breaks.
std::vector<NodeId> standing_peers(const Cluster& cluster, NodeId self);

PacketBudget budget_of(const Roster& roster);
// Both as in protocol/pace.h, for the cluster's packet budget.
Duration write_gap(const Roster& roster, const Fabric& fabric, Role role);
Pace pace_between(const Cluster& cluster, Role one, Role other);
// How far a connection may slow down on a crowded network before one end would seem silent to the other.
Crowding::Limits crowding_limits(const Cluster& cluster, Role one, Role other);

}  // namespace heliostat
