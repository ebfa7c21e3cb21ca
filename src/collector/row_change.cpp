#include "collector/row_change.h"

namespace heliostat {

bool is_news(const Fabric& fabric, const RowView& before, const RowView& after) {
  const auto apart = [](auto a, auto b, auto by) { return std::max(a, b) - std::min(a, b) > by; };
  if (apart(before.remainder, after.remainder, fabric.link)) return true;
  if (apart(before.free_buffer, after.free_buffer, fabric.buffer / 4)) return true;

  const Rate threshold = fabric.planner.threshold(fabric.link);
  auto old_pair = before.pairs.begin();
  auto new_pair = after.pairs.begin();
  while (old_pair != before.pairs.end() || new_pair != after.pairs.end()) {
    const TorId old_dst = old_pair == before.pairs.end() ? kNoTor : old_pair->dst;
    const TorId new_dst = new_pair == after.pairs.end() ? kNoTor : new_pair->dst;
    const Rate was = old_dst <= new_dst ? Rate((old_pair++)->rate) : Rate();
    const Rate is = new_dst <= old_dst ? Rate((new_pair++)->rate) : Rate();
    if (was == is) continue;
    if (apart(was, is, fabric.link / 4) ||
        circuits_wanted(was, fabric.link, threshold) != circuits_wanted(is, fabric.link, threshold)) {
      return true;
    }
  }
  return false;
}

}  // namespace heliostat
