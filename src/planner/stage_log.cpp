#include "planner/stage_log.h"

namespace heliostat::planning {

StageLog::StageLog(const Fabric& fabric, const Wiring& wiring, Time now)
    : first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      senders_(fabric.tors),
      drafted_to_(fabric.tors),
      touched_(fabric.demand_aware.spines) {
  slots_.reserve(fabric.tors * touched_.size());
  for (const TorId src : senders_.ids()) {
    for (const SpineId spine : wiring.spines()) slots_.emplace_back(wiring[spine].dst_of(src), now - 1h);
  }
}

std::size_t StageLog::touched_ports() const {
  std::size_t total = 0;
  for_each_lane(touched_lanes_, [&](Lane lane) { total += touched_[lane].size(); });
  return total;
}

void StageLog::flush(Time now, Lane lane, const PortTable& draft, std::vector<Change>& changes) {
  for (const TorId src : touched_[lane]) {
    prefetch(src, lane);
    draft.prefetch(sender(src));
  }
  for (const TorId src : touched_[lane]) {
    Sender& state = senders_[src];
    if (!holds(state.drafted, lane)) continue;
    state.drafted &= ~only(lane);
    state.confirmed &= ~only(lane);
    const TorId dst = draft.peer(sender(src), lane);
    if (dst != kNoTor) drafted_to_[dst] &= ~only(lane);
    const TorId old_dst = std::exchange(slots_[index(src, lane)], {dst, now}).value();
    // A circuit whose receive port goes to another sender is displaced without a word.
    if (dst != kNoTor || draft.peer(receiver(old_dst), lane) == kNoTor)
      changes.push_back({spine_of(lane), src, dst});
  }
  touched_[lane].clear();
  touched_lanes_ &= ~only(lane);
}

}  // namespace heliostat::planning
