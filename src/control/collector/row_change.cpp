#include "control/collector/row_change.h"

namespace heliostat {

RowChange compare_rows(const Fabric& fabric, const RowView& before, const RowView& after) {
  const auto apart = [](auto a, auto b) { return std::max(a, b) - std::min(a, b); };
  if (apart(before.remainder, after.remainder) > fabric.link || before.congested != after.congested ||
      apart(before.free_buffer, after.free_buffer) > fabric.buffer / 4) {
    return RowChange::kMajor;
  }

  const Rate threshold = fabric.planner.threshold(fabric.link);
  RowChange change = RowChange::kNone;
  Rate light_change;
  auto old_pair = before.pairs.begin();
  auto new_pair = after.pairs.begin();
  while (old_pair != before.pairs.end() || new_pair != after.pairs.end()) {
    const TorId old_dst = old_pair == before.pairs.end() ? kNoTor : old_pair->dst;
    const TorId new_dst = new_pair == after.pairs.end() ? kNoTor : new_pair->dst;
    const Demand was = old_dst <= new_dst ? (old_pair++)->demand() : Demand();
    const Demand is = new_dst <= old_dst ? (new_pair++)->demand() : Demand();
    if (was == is) continue;
    const Rate step = apart(was.mean(), is.mean());
    if (step > fabric.link / 4 ||
        was.circuits_wanted(fabric.link, threshold) != is.circuits_wanted(fabric.link, threshold)) {
      return RowChange::kMajor;
    }
    if (step * 4 <= was.mean()) continue;
    change = RowChange::kMinor;
    light_change += step;
  }
  return light_change >= fabric.link / 2 ? RowChange::kMajor : change;
}

}  // namespace heliostat
