#include "control/planner/baselines/greedy.h"

namespace heliostat::planning {

bool Greedy::draft(Effort& effort) {
  const bool has_news = board_.has_news();
  board_.review(effort);
  board_.drop_findings();
  if (begin_round(effort) || (has_news && round_still_arriving(effort.now))) first_fit(effort);
  return false;
}

void Greedy::first_fit(Effort& effort) {
  const PortTable& ports = board_.ports();
  const auto offer = [&](TorId src, const PairEntry& entry) {
    const TorPair pair{src, entry.dst};
    const Worth worth =
        board_.with_reverse(pair, board_.next_worth(src, entry, board_.circuits(pair), board_.threshold()));
    if (worth > 0) needs_.push(need_of(pair, worth), worth);
  };
  for (const TorId src : id_range<TorId>(0, board_.fabric().tors)) {
    for (const PairEntry& entry : board_.row(src).pairs) offer(src, entry);
  }
  effort.work += static_cast<std::int64_t>(board_.fabric().tors / 8);
  while (!needs_.empty()) {
    const auto [pair, worth, review, wanted] = needs_.pop();
    ++effort.work;
    // Its own circuits may be priced under the threshold too, and connecting one again would gain it nothing.
    SpineSet open = ports.joining(pair, ports.cheaper_than(sender(pair.src), board_.threshold()) &
                                            ports.cheaper_than(receiver(pair.dst), board_.threshold()) &
                                            ~ports.spines_of(pair));
    while (open != 0 && ports.fibres_for({first(open), pair.src, pair.dst}).cost >= board_.threshold())
      open &= ~only(first(open));
    if (open == 0 || board_.conditions().stale(pair)) continue;
    // The reverse pair may have got the link meanwhile.
    if (ports.duplex() && board_.next_worth(pair, board_.threshold()) == 0) continue;
    board_.free_fibres({first(open), pair.src, pair.dst});
    board_.connect({first(open), pair.src, pair.dst}, worth);
    effort.work += kWorkPerCircuit;
    offer(pair.src, board_.row(pair.src).find(pair.dst));
  }
  board_.review(effort);
}

}  // namespace heliostat::planning
