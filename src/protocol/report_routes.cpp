#include "protocol/report_routes.h"

#include "protocol/pace.h"

namespace heliostat {
namespace {

// Of the leader's packet budget. Stages and their commands take most of it only when hosts are too busy to
// use this part.
constexpr std::int64_t kDirectPercent = 20;
// With more hosts than this allows, their connections to every replica are not worth keeping.
constexpr Duration kSlowestToken = 50ms;

Duration token_time(const Site& site) {
  if (site.packet_budget == 0) return 0s;
  return Duration(1s) * static_cast<std::int64_t>(site.layout.hosts) * 100 /
         (kDirectPercent * site.packet_budget);
}

}  // namespace

bool reports_to_leader(const Site& site) {
  return site.fabric.control.urgent_to_leader && token_time(site) <= kSlowestToken;
}

bool uses_planner_shards(const Site& site) {
  const Fabric& fabric = site.fabric;
  const bool all_direct = reports_to_leader(site) && site.packet_budget == 0;
  // With no policy, they follow a schedule that was recorded with them.
  const bool policy_fits =
      fabric.planner.policy == Policy::kAdaptive || fabric.planner.policy == Policy::kNone;
  return fabric.control.planner_shards && fabric.control.prepare_moves &&
         fabric.demand_aware.overlapping_moves && policy_fits && !all_direct;
}

Duration urgent_report_gap(const Site& site) {
  const PacketBudget budget{site.packet_budget, site.layout.hosts, site.layout.collectors};
  // A little over the connection's pace, which periodic reports share, or a report would wait twice.
  const Duration paced = write_gap(budget, site.fabric, Role::kCollector) * 9 / 8;
  const Duration batch = site.fabric.control.batch;
  return std::chrono::floor<std::chrono::microseconds>(std::clamp(paced, batch / 2, batch));
}

DirectAllowance::DirectAllowance(const Site& site, HostId host)
    : token_(token_time(site)), burst_rows_(std::max<std::size_t>(8, site.layout.tors_of(host).size() / 4)) {}

bool DirectAllowance::covers_burst(Time now, std::size_t rows) const {
  return rows >= burst_rows_ && full_at_ <= now + (kTokens - 1) * token_;
}

bool DirectAllowance::spend(Time now, std::size_t rows) {
  const Time half = now + kTokens / 2 * token_;
  if (covers_burst(now, rows) || full_at_ + token_ <= half) {
    full_at_ = std::max(full_at_, now) + token_;
    return true;
  }
  full_at_ = std::max(full_at_, half);
  return false;
}

}  // namespace heliostat
