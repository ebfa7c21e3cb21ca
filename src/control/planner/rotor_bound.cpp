#include "control/planner/rotor_bound.h"

#include "control/planner/rotor_loads.h"

namespace heliostat::planning {

bool RotorBound::surely_fits(TorId dst, Rate received, Rate spread) {
  constexpr std::int64_t kFullestPercent = 95;
  const Fabric& fabric = board_.fabric();
  if (fabric.tors <= RotorLoads::kTorsJudgedInFull || !paths_.rotors_join_all() || !paths_.all_tors_alike())
    return false;
  if (board_.reviewed_at() >= survey_at_) survey();
  const auto tors = static_cast<std::int64_t>(fabric.tors);
  const std::int64_t slots = paths_.turns() * static_cast<std::int64_t>(fabric.rotors.spines);
  const std::int64_t spare_slots = slots % (tors - 1);
  // All rates are as if every relay were like the one in question.
  const Rate usual = paths_.rotors_at(dst) * (slots - spare_slots) / slots;
  const Rate named = (loads_.total_unplanned + fabric.link * board_.draft().awaited() + received) / tors;
  const Rate transit = std::min(named, (usual - spread) / 2);  // Each byte of it has had a first hop too.
  const Rate mean_room = usual - spread - transit;
  if (mean_room <= Rate()) return false;
  const Rate most_room = usual - spread - std::min(least_transit_, transit);
  const auto [all_pairs, heaviest_pair] = receivers_[dst];
  const Rate heaviest = heaviest_pair + std::max(board_.bound_for(dst) - all_pairs, Rate());
  const Rate by_spare_slots = std::min(received, heaviest * spare_slots);
  const auto scaled = [&](Rate rate, Rate room) {
    return Rate(mul_div(rate.value, room.value, mean_room.value));
  };
  const Rate even = scaled(received, most_room) + scaled(received, usual) * spare_slots / slots;
  // Transit goes first, and the spread traffic that it displaces becomes transit at other relays.
  const Rate displaced = std::max(even + spread - usual, Rate());
  return even + displaced + scaled(by_spare_slots, usual) <= usual * kFullestPercent / 100;
}

void RotorBound::survey() {
  receivers_ = IdVector<TorId, Receiver>(board_.fabric().tors);
  least_transit_ = loads_.total_unplanned;
  for (const TorId tor : receivers_.ids()) {
    for (const PairEntry& pair : board_.row(tor).pairs)
      receivers_[pair.dst].heaviest_pair = std::max(receivers_[pair.dst].heaviest_pair, pair.demand().mean());
    receivers_[tor].all_pairs = board_.bound_for(tor);
    least_transit_ = std::min(least_transit_, loads_.unplanned[receiver(tor)]);
    work_ += 1 + (std::ssize(board_.row(tor).pairs) / kItemsPerWork);
  }
  survey_at_ = board_.reviewed_at() + board_.fabric().control.report_period;
}

}  // namespace heliostat::planning
