#include "control/controller/reservations/swap_order.h"

#include <algorithm>
#include <set>

namespace heliostat {
namespace {

// Sorted, as `fresh` is.
std::vector<Circuit> those_in_need_of(const Cabling& cabling, std::span<const Circuit> old,
                                      std::vector<Circuit> fresh) {
  std::set<std::tuple<SpineId, bool, TorId>> ports;
  std::set<BundleId> bundles;
  for (const Circuit& each : old) {
    ports.insert({{each.spine, false, each.src}, {each.spine, true, each.dst}});
    if (!cabling.plain()) bundles.insert(cabling.bundle(each));
  }
  std::erase_if(fresh, [&](const Circuit& each) {
    return !ports.contains({each.spine, false, each.src}) && !ports.contains({each.spine, true, each.dst}) &&
           !bundles.contains(cabling.bundle(each));
  });
  return fresh;
}

}  // namespace

PlannersPins with_swaps_in_order(const CommittedState& state, std::vector<Circuit> locked) {
  std::vector<PinSwap> swaps;
  for (const Reservation& job : state.reservations().standing()) {
    std::vector<Circuit> drained = job.swapped();
    std::erase_if(drained, [&](const Circuit& old) {
      return !state.wiring().has(old) || !state.facts().drains.covering(state.cabling(), old);
    });
    if (drained.empty()) continue;
    std::vector<Circuit> unbuilt = job.moving_to;
    std::erase_if(unbuilt, [&](const Circuit& fresh) { return state.wiring().has(fresh); });
    const std::vector<Circuit> last = those_in_need_of(state.cabling(), drained, unbuilt);
    if (last.size() == unbuilt.size()) {
      if (!last.empty()) swaps.push_back({std::move(drained), std::move(unbuilt)});
      continue;
    }
    std::vector<Circuit> first;
    std::ranges::set_difference(locked, last, std::back_inserter(first));
    locked.clear();
    std::ranges::set_union(first, drained, std::back_inserter(locked));
  }
  return {std::move(locked), std::move(swaps)};
}

}  // namespace heliostat
