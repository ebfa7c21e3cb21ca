#include "control/planner/stage_log.h"

#include "control/planner/effort.h"

namespace heliostat::planning {

StageLog::StageLog(const Fabric& fabric, const Shards& shards, const Wiring& wiring, Time now)
    : shards_(shards),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      lanes_(fabric.demand_aware.spines),
      senders_(fabric.tors),
      drafted_to_(fabric.tors),
      touched_(shards) {
  slots_.reserve(fabric.tors * lanes_);
  for (const TorId src : senders_.ids()) {
    for (const SpineId spine : wiring.spines()) slots_.emplace_back(wiring[spine].dst_of(src), now - 1h);
  }
}

std::int64_t StageLog::flush(Time now, LaneSet lanes, const PortTable& draft, std::vector<Change>& changes) {
  std::int64_t senders = 0;
  for (const Touched& touched : touched_.all()) senders += std::ssize(touched.senders);
  const std::size_t parts = shards_.parts_for(kWorkPerFlushedWire * senders, 1);
  const std::int64_t work = shards_.run(parts, [&](std::size_t part) {
    std::int64_t flushed = 0;
    for (std::size_t shard = part; shard < shards_.count(); shard += parts) {
      flush(now, lanes, draft, touched_[shard]);
      flushed += std::ssize(touched_[shard].changes);
    }
    return kWorkPerFlushedWire * flushed;
  });
  for (Touched& touched : touched_.all()) {
    for (const Change& change : touched.changes) {
      if (change.dst != kNoTor) drafted_to_[change.dst] &= ~only(lane_of(change.spine));
    }
    changes.insert(changes.end(), touched.changes.begin(), touched.changes.end());
    touched.changes.clear();
  }
  return work + (std::ssize(changes) / kNotesPerWork);
}

void StageLog::flush(Time now, LaneSet lanes, const PortTable& draft, Touched& touched) {
  const auto load = [&](TorId src) {
    for_each_lane(senders_[src].drafted, [&](Lane lane) { prefetch(src, lane); });
    draft.prefetch(sender(src));
  };
  for_each_ahead<8>(touched.senders, load, [&](TorId src) {
    Sender& state = senders_[src];
    for_each_lane(state.drafted & lanes, [&](Lane lane) {
      const TorId dst = draft.peer(sender(src), lane);
      const TorId old_dst = std::exchange(slots_[index(src, lane)], {dst, now}).value();
      // A circuit whose receive port goes to another sender is displaced without a word.
      if (dst != kNoTor || draft.peer(receiver(old_dst), lane) == kNoTor)
        touched.changes.push_back({spine_of(lane), src, dst});
    });
    state.confirmed &= ~(state.drafted & lanes);
    state.drafted &= ~lanes;
  });
  std::erase_if(touched.senders, [&](TorId src) { return senders_[src].drafted == 0; });
  touched.lanes &= ~lanes;
}

}  // namespace heliostat::planning
