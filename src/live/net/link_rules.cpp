#include "live/net/link_rules.h"

namespace heliostat {
namespace {

// Of the packet budget. Most acknowledgements ride on a busy connection's writes; the rest need the
// remainder.
constexpr std::int64_t kPacedPercent = 85;

int dialling_rank(Role role) {
  constexpr std::array kOrder{Role::kSwitch,  Role::kCollector, Role::kController,
                              Role::kGateway, Role::kTor,       Role::kClient};
  return static_cast<int>(std::ranges::find(kOrder, role) - kOrder.begin());
}

bool steers(Role role) { return role == Role::kController || role == Role::kCollector; }

// How many connections of a process may be busy at once. Those to static and rotor spines write about once a
// frame period, and count for a quarter.
std::size_t busy_connections(const Roster& roster, const Fabric& fabric, Role role) {
  const std::size_t hosts = roster.count(Role::kTor);
  const std::size_t collectors = roster.count(Role::kCollector);
  const std::size_t gateways = roster.count(Role::kGateway);
  const std::size_t spines = fabric.demand_aware.spines + (fabric.statics.spines + fabric.rotors.spines) / 4;
  switch (role) {
    case Role::kController:
      return collectors + fabric.demand_aware.spines + fabric.consensus.replicas +
             (fabric.control.urgent_to_leader ? hosts : 0);
    case Role::kCollector:
      return hosts / collectors + 2;
    case Role::kSwitch:
      return (gateways > 0 ? gateways : hosts) + 1;
    case Role::kTor:
      return (gateways > 0 ? 1 : spines) + 1;
    case Role::kGateway:
      return hosts / std::max<std::size_t>(gateways, 1) + spines;
    case Role::kClient:
      break;
  }
  return 0;
}

}  // namespace

bool dials(NodeId self, NodeId peer) {
  if (self.role == peer.role) return self.role == Role::kController && self.index > peer.index;
  return dialling_rank(self.role) > dialling_rank(peer.role);
}

bool on_control_path(Role one, Role other) {
  const auto feeds = [](Role from, Role to) { return from == Role::kClient && to == Role::kTor; };
  return steers(one) || steers(other) || feeds(one, other) || feeds(other, one);
}

std::vector<NodeId> standing_peers(const Cluster& cluster, NodeId self) {
  const auto wanted = [&](NodeId peer) {
    if (self.role == Role::kGateway) return peer.role == Role::kSwitch;
    if (self.role == Role::kTor) {  // Whichever leads, it need not stop for every host's handshake.
      return cluster.site->fabric.control.urgent_to_leader && peer.role == Role::kController &&
             !cluster.find(peer)->spare;
    }
    if (self.role != Role::kController) return false;
    // A standby's too, so that a new leader need not wait for handshakes.
    return peer.role != Role::kSwitch ||
           cluster.site->fabric.kind_of(SpineId(peer.index)) == SpineKind::kDemandAware;
  };
  std::vector<NodeId> peers;
  for (const Member& member : cluster.members) {
    if (dials(self, member.id) && wanted(member.id)) peers.push_back(member.id);
  }
  return peers;
}

Duration write_gap(const Roster& roster, const Fabric& fabric, Role role) {
  if (roster.packet_budget == 0) return 0s;
  const auto connections = static_cast<std::int64_t>(busy_connections(roster, fabric, role));
  return Duration(1s) * connections * 100 / (kPacedPercent * roster.packet_budget);
}

Pace::Pace(const Cluster& cluster, Role one, Role other) {
  const Fabric& fabric = cluster.site->fabric;
  if (one == Role::kController && other == Role::kController) {
    // Quicker than the batches, so that it holds only the stages of a planner that is too busy to wait for
    // them. However low the budget, a heartbeat must not wait for long.
    gap_ = std::min(write_gap(cluster, fabric, one) * 3 / 4, fabric.consensus.election_timeout / 12);
    return;
  }
  // Collectors' updates already come in batches, and would only wait twice.
  if ((steers(one) && steers(other)) || one == Role::kClient || other == Role::kClient) return;
  const auto gap_of = [&](Role role, Role peer) {
    return steers(peer) ? 0s : write_gap(cluster, fabric, role);
  };
  gap_ = std::max(gap_of(one, other), gap_of(other, one));
  // A little under the period, so that a sender who keeps to the period is not held.
  if (gap_ > 0s || one == Role::kGateway || other == Role::kGateway)
    hold_ = fabric.data_plane.frame_period * 9 / 10;
}

}  // namespace heliostat
