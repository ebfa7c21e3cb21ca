#include "protocol/pace.h"

namespace heliostat {
namespace {

// Of the packet budget. Most acknowledgements ride on a busy connection's writes; the rest need the
// remainder.
constexpr std::int64_t kPacedPercent = 85;
// However slow the network, a connection keeps a third of its share of the budget.
constexpr std::int64_t kMostSlackInGaps = 2;
// One to a process that is short of budget keeps a sixth, unless so long a gap would pass for a fault.
constexpr std::int64_t kMostRestraintInGaps = 5;
// The kernel may hold an acknowledgement no longer than this for a write to ride on.
constexpr Duration kAckDelay = 4ms;

// Beyond that delay, each write soon costs two packets: itself, and a bare acknowledgement.
Duration with_bare_acks(Duration gap) { return gap + std::max(gap - kAckDelay, Duration()); }

// How many connections of a process may be busy at once. Those to static and rotor spines write about once a
// frame period, and count for a quarter.
std::size_t busy_connections(const PacketBudget& budget, const Fabric& fabric, Role role) {
  const auto [per_second, hosts, collectors, gateways, gateways_carry_frames] = budget;
  const std::size_t spines = fabric.demand_aware.spines + (fabric.statics.spines + fabric.rotors.spines) / 4;
  switch (role) {
    case Role::kController:
      return collectors + fabric.demand_aware.spines + fabric.consensus.replicas;
    case Role::kCollector:
      return hosts / collectors + 2;
    case Role::kSwitch:
      return (gateways > 0 ? gateways : hosts) + 1;
    case Role::kTor:
      return (gateways > 0 ? 1 : spines) + 1;
    case Role::kGateway:
      return hosts / std::max<std::size_t>(gateways, 1) +
             (gateways_carry_frames ? spines : fabric.demand_aware.spines);
    case Role::kClient:
      break;
  }
  return 0;
}

Duration most_restraint(const Fabric& fabric, Duration gap) {
  return std::clamp(fabric.control.stuck_after / 4 - gap, kMostSlackInGaps * gap, kMostRestraintInGaps * gap);
}

}  // namespace

Duration write_gap(const PacketBudget& budget, const Fabric& fabric, Role role) {
  if (budget.per_second == 0) return 0s;
  const auto connections = static_cast<std::int64_t>(busy_connections(budget, fabric, role));
  return with_bare_acks(Duration(1s) * connections * 100 / (kPacedPercent * budget.per_second));
}

Pace::Pace(const PacketBudget& budget, const Fabric& fabric, Role one, Role other) {
  if (one == Role::kController && other == Role::kController) {
    // Quicker than the batches, so that it holds only the stages of a planner that is too busy to wait for
    // them. However low the budget, a heartbeat must not wait for long.
    const Duration longest = fabric.consensus.election_timeout / 12;
    gap_ = std::min(write_gap(budget, fabric, one) * 3 / 4, longest);
    most_slack_ = std::min(kMostSlackInGaps * gap_, longest - gap_);
    most_restraint_ = std::min(kMostRestraintInGaps * gap_, longest - gap_);
    return;
  }
  if (one == Role::kClient || other == Role::kClient) return;
  if (steers(one) && steers(other)) {
    gap_ = write_gap(budget, fabric, Role::kController);
    most_slack_ = kMostSlackInGaps * gap_;
    most_restraint_ = most_restraint(fabric, gap_);
    return;
  }
  const auto gap_of = [&](Role role, Role peer) {
    return steers(peer) ? 0s : write_gap(budget, fabric, role);
  };
  gap_ = std::max(gap_of(one, other), gap_of(other, one));
  const auto joins = [&](Role role) { return one == role || other == role; };
  // A host writes to two gateways, so each of those connections has half of its share.
  if (joins(Role::kTor) && joins(Role::kGateway) && budget.gateways > 1) {
    PacketBudget half = budget;
    half.per_second = (budget.per_second + 1) / 2;
    gap_ = write_gap(half, fabric, Role::kGateway);
  }
  if (joins(Role::kTor) && joins(Role::kController) && budget.per_second > 0)
    gap_ = with_bare_acks(Duration(1s) * static_cast<std::int64_t>(budget.hosts) /
                          share_of_hosts(budget.per_second));
  most_slack_ = kMostSlackInGaps * gap_;
  most_restraint_ = most_restraint(fabric, gap_);
  if (joins(Role::kCollector)) {
    harmless_trip_ = 2 * fabric.control.report_period;
    most_for_trips_ = fabric.control.stale_after / 3;
  }
  if (gap_ == 0s && !joins(Role::kGateway)) return;
  // A little under the period, so that a sender who keeps to the period is not held.
  hold_ = least_hold_ = fabric.data_plane.frame_period * 9 / 10;
  // A heartbeat that is held on both sides of a gateway must still come well within `quiet_after`.
  most_hold_ = std::max(least_hold_, fabric.control.heartbeat() * 3 / 4);
}

}  // namespace heliostat
