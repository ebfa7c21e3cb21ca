#include "runtime/net/link_rules.h"

#include "protocol/report_routes.h"

namespace heliostat {
namespace {

int dialling_rank(Role role) {
  constexpr std::array kOrder{Role::kSwitch,  Role::kCollector, Role::kController,
                              Role::kGateway, Role::kTor,       Role::kClient};
  return static_cast<int>(std::ranges::find(kOrder, role) - kOrder.begin());
}

}  // namespace

PacketBudget budget_of(const Roster& roster) {
  return {roster.packet_budget, roster.count(Role::kTor), roster.count(Role::kCollector),
          roster.count(Role::kGateway)};
}

bool dials(NodeId self, NodeId peer) {
  if (self.role == peer.role) return self.role == Role::kController && self.index > peer.index;
  return dialling_rank(self.role) > dialling_rank(peer.role);
}

// Short while a peer may be restarting, and longer once it has stayed away. All hosts dial the same few
// peers, so together they keep to 4,000 dials a second for each that they miss.
Duration pause_between_dials(const Roster& roster, Role self, Duration down_for) {
  const auto others = static_cast<std::int64_t>(self == Role::kTor ? roster.count(Role::kTor) : 0);
  return std::clamp<Duration>(std::max<Duration>(down_for / 100, 250us * others), 10ms, 250ms);
}

// Few connections carry arrivals, reports, consensus or commands, and a stall on one holds up many ToRs.
std::optional<Duration> resend_floor(const Fabric& fabric, Role one, Role other, bool small_packets) {
  constexpr Duration kQuickest = 8ms;  // Two ticks of a 250 Hz kernel, which refuses less.
  // Linux shrinks the window of a connection that has been idle for that wait to ten packets. Those that
  // carry whole bursts must outlast their silences, unless ten packets hold a burst.
  if (steers(one) && steers(other) && small_packets) {
    const Duration silence = std::max(fabric.control.report_period, fabric.consensus.election_timeout / 6);
    return std::clamp<Duration>(2 * silence, kQuickest, 200ms);
  }
  // Linux acknowledges within that wait, so a shorter one would cost a host a bare packet for each answer.
  // Here the next report shows up a loss sooner than any timer, and an urgent one has gone another way too.
  if ((one == Role::kTor && other == Role::kCollector) || (one == Role::kCollector && other == Role::kTor))
    return std::min<Duration>(fabric.control.idle_report_period() + kQuickest, 200ms);
  const auto feeds = [](Role from, Role to) { return from == Role::kClient && to == Role::kTor; };
  if (steers(one) || steers(other) || feeds(one, other) || feeds(other, one)) return kQuickest;
  return std::nullopt;
}

GatewayRange gateways_for(const Cluster& cluster, Connections connections) {
  constexpr std::size_t kLeastToDivide = 4;
  const std::size_t all = cluster.count(Role::kGateway);
  if (connections == Connections::kAll || cluster.site->real_tors || all < kLeastToDivide) return {0, all};
  const std::size_t for_control = (all + 1) / 2;
  if (connections == Connections::kOnlyControl) return {0, for_control};
  return {for_control, all - for_control};
}

std::vector<NodeId> standing_peers(const Cluster& cluster, NodeId self) {
  const auto is_steered = [&](NodeId spine) {
    return cluster.site->fabric.kind_of(SpineId(spine.index)) == SpineKind::kDemandAware;
  };
  const bool carries_frames = self.index >= gateways_for(cluster, Connections::kWithoutControl).first;
  const auto wanted = [&](NodeId peer) {
    if (self.role == Role::kGateway)
      return peer.role == Role::kSwitch && (carries_frames || is_steered(peer));
    if (self.role == Role::kTor) {  // Whichever leads, it need not stop for every host's handshake.
      return hosts_reach_leader(*cluster.site) && peer.role == Role::kController &&
             !cluster.find(peer)->spare;
    }
    if (self.role != Role::kController) return false;
    // A standby's too, so that a new leader need not wait for handshakes.
    return peer.role != Role::kSwitch || is_steered(peer);
  };
  std::vector<NodeId> peers;
  for (const Member& member : cluster.members) {
    if (dials(self, member.id) && wanted(member.id)) peers.push_back(member.id);
  }
  return peers;
}

Duration write_gap(const Roster& roster, const Fabric& fabric, Role role) {
  return write_gap(budget_of(roster), fabric, role);
}

Pace pace_between(const Cluster& cluster, Role one, Role other) {
  PacketBudget budget = budget_of(cluster);
  // Those that carry control have the most writes, since frames wait for their period.
  if (one == Role::kGateway || other == Role::kGateway) {
    budget.gateways = gateways_for(cluster, Connections::kOnlyControl).count;
    budget.gateways_carry_frames = budget.gateways == cluster.count(Role::kGateway);
  }
  return {budget, cluster.site->fabric, one, other};
}

Crowding::Limits crowding_limits(const Cluster& cluster, Role one, Role other) {
  const Fabric& fabric = cluster.site->fabric;
  const auto joins = [&](Role role) { return one == role || other == role; };
  const Duration heartbeat = fabric.control.heartbeat();
  if (cluster.packet_budget == 0 || joins(Role::kClient)) return {};
  if (one == Role::kController && other == Role::kController) return {fabric.consensus.election_timeout / 3};
  const Duration turn = fabric.control.lease / 2;
  if (joins(Role::kCollector)) return {std::min(fabric.control.stale_after / 2, 2 * heartbeat), turn};
  // A host's reports reach the leader through its collector too.
  if (joins(Role::kTor) && joins(Role::kController)) return {4 * heartbeat, turn};
  // A heartbeat may wait on both sides of a gateway, and a silence of four is a failure. Switches get most of
  // that, as they have most of the connections. What is left does not let a host wait for a round trip too.
  if (joins(Role::kSwitch)) return {heartbeat * 9 / 4, turn};
  return {heartbeat};
}

}  // namespace heliostat
