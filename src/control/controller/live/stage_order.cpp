#include "control/controller/live/stage_order.h"

#include <algorithm>
#include <numeric>

namespace heliostat {

// A counting sort. A disconnect stays behind an earlier connect of its own port.
Stage in_recorded_order(const Fabric& fabric, Stage stage) {
  const auto rank = [](const Change& change) {
    return 2 * change.spine.value + (change.dst != kNoTor ? 1 : 0);
  };
  if (std::ranges::is_sorted(stage.changes, {}, rank)) return stage;
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  std::vector<bool> connected(fabric.demand_aware.spines * fabric.tors);
  std::vector<std::uint16_t> groups;
  groups.reserve(stage.changes.size());
  std::vector<std::uint32_t> starts(2 * fabric.demand_aware.spines + 1);
  for (const auto& [spine, src, dst] : stage.changes) {
    auto late = connected[(spine.value - first) * fabric.tors + src.value];
    if (dst != kNoTor) late = true;
    ++starts[1 + groups.emplace_back(2 * (spine.value - first) + (late ? 1 : 0))];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Stage ordered{std::vector<Change>(stage.changes.size()), stage.blackout};
  for (std::size_t index = 0; index < groups.size(); ++index)
    ordered.changes[starts[groups[index]]++] = stage.changes[index];
  return ordered;
}

}  // namespace heliostat
