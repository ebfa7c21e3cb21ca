#include "control/planner/pair_paths.h"

#include <boost/container/flat_map.hpp>

namespace heliostat::planning {

void PairPaths::set_drained(const DrainSet& drains) {
  outages_ = Outages().with(fabric_, drains);
  router_.set_outages(outages_);
}

std::int64_t PairPaths::slots(TorId src, TorId dst) const {
  return std::ranges::count_if(topology_.rotor_links(src, dst), [&](Topology::RotorLink link) {
    return !outages_.down(link.spine) && !outages_.bars(link.spine, src, dst);
  });
}

// A large fabric is sampled. Generated rotors give their spare slots to the ToRs just after the sender.
PairPaths::Relays PairPaths::relays(TorId src, TorId dst) const {
  constexpr std::size_t kSamples = 64;
  const std::size_t step = (fabric_.tors + kSamples - 1) / kSamples;
  Relays found;
  std::int64_t all = 0;
  std::int64_t usable = 0;
  for (std::size_t offset = 1; offset < fabric_.tors; offset += offset < 2 ? 1 : step) {
    const TorId relay((src.value + offset) % fabric_.tors);
    const std::int64_t first = slots(src, relay);
    const std::int64_t onward = relay == dst                          ? first
                                : outages_.drains.has({.tor = relay}) ? 0
                                                                      : slots(relay, dst);
    all += first;
    if (onward == 0) continue;
    usable += first;
    found.skew_percent = std::max(found.skew_percent, 100 * first / onward);
  }
  found.usable_percent = all == 0 ? 0 : 100 * usable / all;
  return found;
}

Rate PairPaths::static_rate(TorId src, TorId dst) {
  boost::container::flat_map<std::pair<TorId, SpineId>, std::int64_t> routes_on;
  std::int64_t routes = 0;
  std::int64_t most = 1;
  for (const SpineId first : topology_.static_spines()) {
    const StaticRoute route = router_.route_via(src, first, dst);
    routes += route.empty() ? 0 : 1;
    for (TorId at = src; const SpineId spine : route) {
      most = std::max(most, ++routes_on[{at, spine}]);
      at = topology_.static_dst(spine, at);
    }
  }
  return fabric_.link * routes / most;
}

}  // namespace heliostat::planning
