#include "control/planner/baselines/greedy.h"

namespace heliostat::planning {

bool Greedy::draft(Effort& effort) {
  if (begin_round(effort) || (has_news_ && round_still_arriving(effort.now))) {
    first_fit(effort);
    has_news_ = false;
  }
  return false;
}

void Greedy::first_fit(Effort& effort) {
  const DemandBook& demand = board_.demand();
  const PortTable& ports = board_.ports();
  for (const TorId src : id_range<TorId>(0, board_.fabric().tors)) {
    demand.for_each_pair(src, [&](TorPair pair, const PairState& state) {
      if (const Worth worth = demand.unmet(state); worth > 0) needs_.push({pair, worth}, worth);
    });
  }
  effort.work += static_cast<std::int64_t>(board_.fabric().tors / 8);
  while (!needs_.empty()) {
    const TorPair pair = needs_.pop().pair;
    ++effort.work;
    const LaneSet open = ports.cheaper_than(sender(pair.src), demand.threshold()) &
                         ports.cheaper_than(receiver(pair.dst), demand.threshold());
    if (open == 0 || board_.stale(pair.src) || board_.stale(pair.dst)) continue;
    board_.connect({first(open), pair.src, pair.dst});
    effort.work += kWorkPerWire;
    if (const Worth worth = demand.unmet(pair); worth > 0) needs_.push({pair, worth}, worth);
  }
}

}  // namespace heliostat::planning
