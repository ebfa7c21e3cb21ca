#include "control/controller/cluster/succession.h"

namespace heliostat {
namespace {

constexpr Duration kLookEvery = 250ms;
constexpr Duration kReachLasts = 750ms;
constexpr Duration kBetterFor = 1s;  // Longer than kReachLasts, so that a node which dies moves nothing.

}  // namespace

Succession::Succession(const Site& site) : switches_(site.fabric.demand_aware.spines) {
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware))
    answered_at_[node_of(spine)] = kLongAgo;
  for (std::uint32_t index = 0; index < site.layout.collectors; ++index)
    answered_at_[{Role::kCollector, index}] = kLongAgo;
}

Reach Succession::reach(Time now) const {
  Reach reach;
  for (const auto& [node, at] : answered_at_) {
    if (at >= now - kReachLasts) ++(node.role == Role::kSwitch ? reach.switches : reach.collectors);
  }
  return reach;
}

Reach Succession::report_reach(Time now, Outbox& out) {
  for (const auto& [node, at] : answered_at_) out.send(node, RecordRequest{.events = false});
  return reach(now);
}

// Taking requests comes first, and hearing demand second.
bool Succession::is_better(Reach one, Reach other) const {
  const auto rank = [&](Reach of) {
    return std::tuple(2 * std::size_t{of.switches} > switches_, of.switches > 0 && of.collectors > 0,
                      of.switches, of.collectors);
  };
  return rank(one) > rank(other);
}

void Succession::take(Time now, NodeId from, const Record& record) {
  if (const auto node = answered_at_.find(from); node != answered_at_.end()) node->second = now;
  if (from.role != Role::kController || !record.reach) return;
  Rival& rival = rivals_[ReplicaId(from.index)];
  if (std::exchange(rival.heard_at, now) < now - kReachLasts) rival.better_since = kNever;
  rival.better_since = is_better(*record.reach, reach(now)) ? std::min(rival.better_since, now) : kNever;
}

bool Succession::has_better_rival(Time now, const Raft& raft) const {
  return std::ranges::any_of(rivals_, [&](const auto& each) {
    const auto& [id, rival] = each;
    return rival.heard_at >= now - kReachLasts && rival.better_since != kNever && raft.can_step_aside_for(id);
  });
}

void Succession::look(Time now, bool misses_some, Raft& raft, Outbox& out) {
  look_at_ = now + kLookEvery;
  if (!misses_some) return rivals_.clear();
  const Reach own = report_reach(now, out);
  for (const ReplicaId id : raft.latest_members().voters.ids()) {
    if (!raft.leading() || raft.leader() == id) continue;
    out.send(node_of(id), RecordRequest{.events = false, .reach = true});
    const Rival& rival = rivals_[id];
    if (rival.heard_at < now - kReachLasts || rival.better_since > now - kBetterFor) continue;
    raft.step_aside_for(
        id, fmt::format("this replica reaches only {} demand-aware switches and {} collectors", own.switches,
                        own.collectors));
  }
}

}  // namespace heliostat
