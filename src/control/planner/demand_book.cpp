#include "control/planner/demand_book.h"

namespace heliostat::planning {

DemandBook::DemandBook(const Fabric& fabric, const Shards& shards)
    : shards_(shards),
      link_(fabric.link),
      threshold_(fabric.planner.threshold(fabric.link)),
      direct_(PacketPaths(fabric).direct),
      worth_scale_(((std::int64_t{kFullLink} << kScaleBits) / link_.value) + 1),
      exact_(fabric.planner.plans_in_rounds()),
      parked_to_(fabric.tors),
      sums_(2 * fabric.tors),
      changed_(2 * fabric.tors),
      totals_(shards) {
  Row empty{.free_buffer = fabric.buffer};
  empty.dsts.fill(kNoTor);
  rows_.assign(fabric.tors, empty);
}

void DemandBook::park(Need need) {
  const Place place = find(need.pair);
  Row& row = rows_[need.pair.src];
  if (holds(row.parked, place.slot) || unmet(state(place)) != need.worth) return;
  row.parked |= only(place.slot);
  row.slots[place.slot].parked_worth = static_cast<std::int16_t>(need.worth);
  std::vector<Waiter>& waiters = parked_to_[need.pair.dst];
  if (waiters.capacity() == 0) waiters.reserve(32);
  waiters.push_back({need.pair.src, static_cast<std::int16_t>(need.worth)});
}

void DemandBook::unpark(TorPair pair) {
  std::vector<Waiter>& waiters = parked_to_[pair.dst];
  *std::ranges::find(waiters, pair.src, &Waiter::peer) = waiters.back();
  waiters.pop_back();
}

void DemandBook::prefetch_waiters(End end) const {
  if (sends(end)) {
    const Row& row = rows_[tor_of(end)];
    prefetch_line(row);
    prefetch_line(row.dsts.back());
    for (std::size_t slot = 0; slot < row.slots.size(); slot += 64 / sizeof(Slot))
      prefetch_line(row.slots[slot]);
  } else if (const std::vector<Waiter>& waiters = parked_to_[tor_of(end)]; !waiters.empty()) {
    prefetch_line(waiters.front());
    prefetch_line(waiters.back());
  }
}

}  // namespace heliostat::planning
