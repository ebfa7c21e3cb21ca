#include "protocol/row_life.h"

#include "protocol/pace.h"
#include "protocol/row_changes.h"

namespace heliostat {
namespace {

// Of the budget. The leader's other connections need the rest at their slowest.
constexpr std::int64_t kUnslowedPercent = 80;
constexpr Duration kLongestRowLife = 2s;

// One from every ToR.
std::int64_t packets_of_full_rows(const Fabric& fabric) {
  const std::size_t pairs = most_row_entries(fabric.demand_aware.spines);
  // A pair that pauses takes one byte more.
  const auto row_bytes = static_cast<std::int64_t>(whole_row_bytes(pairs) + pairs);
  return 1 + (static_cast<std::int64_t>(fabric.tors) * row_bytes / kOrdinaryPacketBytes);
}

}  // namespace

// The longest waits are those of Pace and UpdatePace.
std::int64_t budget_for_rows(const Fabric& fabric, Duration life) {
  const Duration period = fabric.control.report_period;
  const std::int64_t heartbeats = static_cast<std::int64_t>(fabric.consensus.replicas - 1) * Duration(12s) /
                                  fabric.consensus.election_timeout;
  const std::int64_t rows =
      packets_of_full_rows(fabric) * Duration(1s) / std::max(period, (life - period) / 2);
  return 1 + ((heartbeats + 1 + rows) * 100 / kUnslowedPercent);
}

std::optional<Duration> least_row_life(const Fabric& fabric, std::int64_t packet_budget) {
  for (Duration life = fabric.control.stale_after; life <= kLongestRowLife; life += 1ms) {
    if (budget_for_rows(fabric, life) <= packet_budget) return life;
  }
  return std::nullopt;
}

// A rehearsal's packets have no size, so its rows never wait for the budget.
Duration row_life(const Site& site) {
  const Duration stale_after = site.fabric.control.stale_after;
  if (site.packet_budget == 0 || site.virtual_time) return stale_after;
  return least_row_life(site.fabric, site.packet_budget).value_or(stale_after);
}

}  // namespace heliostat
