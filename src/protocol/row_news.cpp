#include "protocol/row_news.h"

namespace heliostat {
namespace {

auto apart(auto a, auto b) { return std::max(a, b) - std::min(a, b); }

Rate slight_change(const Fabric& fabric) { return fabric.link / 200; }

// Visits each pair of either row with its demand before and after, until `visit` returns false.
bool all_pairs_of(const RowView& before, const RowView& after, const auto& visit) {
  auto old_pair = before.pairs.begin();
  auto new_pair = after.pairs.begin();
  while (old_pair != before.pairs.end() || new_pair != after.pairs.end()) {
    const TorId old_dst = old_pair == before.pairs.end() ? kNoTor : old_pair->dst;
    const TorId new_dst = new_pair == after.pairs.end() ? kNoTor : new_pair->dst;
    const Demand was = old_dst <= new_dst ? (old_pair++)->demand() : Demand();
    const Demand is = new_dst <= old_dst ? (new_pair++)->demand() : Demand();
    if (was != is && !visit(std::min(old_dst, new_dst), was, is)) return false;
  }
  return true;
}

}  // namespace

bool queues_differ(const Fabric& fabric, const RowView& before, const RowView& after) {
  return before.congested != after.congested ||
         apart(before.free_buffer, after.free_buffer) > fabric.buffer / 4;
}

RowChange compare_rows(const Fabric& fabric, const RowView& before, const RowView& after) {
  const Rate spread_step = apart(before.remainder, after.remainder);
  if (spread_step > fabric.link || before.partial != after.partial || queues_differ(fabric, before, after))
    return RowChange::kMajor;

  const Rate threshold = fabric.planner.threshold(fabric.link);
  RowChange change = spread_step * 4 > before.remainder && spread_step > slight_change(fabric)
                         ? RowChange::kMinor
                         : RowChange::kNone;
  Rate light_change;
  const bool all_light = all_pairs_of(before, after, [&](TorId dst, Demand was, Demand is) {
    const Rate circuit = fabric.circuit_rate(after.src, dst);
    const Rate step = apart(was.mean(), is.mean());
    if (step * 4 > was.mean()) {
      change = RowChange::kMinor;
      light_change += step;
    }
    return step <= fabric.link / 4 &&
           was.circuits_wanted(circuit, threshold) == is.circuits_wanted(circuit, threshold);
  });
  return !all_light || light_change >= fabric.link / 2 ? RowChange::kMajor : change;
}

bool rates_differ(const Fabric& fabric, const RowView& before, const RowView& after) {
  Rate distance = apart(before.remainder, after.remainder);
  all_pairs_of(before, after, [&](TorId /*dst*/, Demand was, Demand is) {
    distance += apart(was.mean(), is.mean());
    return true;
  });
  return distance > slight_change(fabric);
}

}  // namespace heliostat
