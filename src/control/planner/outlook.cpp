#include "control/planner/outlook.h"

namespace heliostat::planning {

const WorkingFabric& Outlook::suppose(const DrainSet& closed) {
  if (!paths_) paths_ = std::make_unique<Paths>(board_.fabric(), topology_);
  paths_->working.set(board_.parts().faults(), closed);
  return paths_->working;
}

Rate Outlook::shortfall(const CountsOn& counts_on, std::int64_t times) {
  paths_->pairs.refresh();
  peaks_.refresh();
  Shortfall found(board_.fabric(), paths_->pairs, {.traffic_percent = 100 * times});
  std::vector<TorId> peers;
  for (const TorId src : board_.rows().ids()) {
    peers.clear();
    const SpineSet lit = board_.all_spines() & ~board_.ports().empty(sender(src)) & board_.draft().lit(src);
    for_each_spine(lit & ~board_.conditions().down, [&](Spine spine) {
      const CrossConnect circuit{spine, src, board_.ports().peer(sender(src), spine)};
      if (!faults_.is_broken(circuit) && counts_on(circuit)) peers.push_back(circuit.dst);
    });
    found.add(src, peaks_.offered().rows[src], peers);
  }
  found.place();
  work_ += found.work() + paths_->pairs.take_work();
  return found.total();
}

}  // namespace heliostat::planning
