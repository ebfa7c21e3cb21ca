#include "control/planner/board/draft.h"

#include "base/prefetch.h"

namespace heliostat::planning {

Draft::Draft(const Fabric& fabric)
    : scale_(fabric),
      first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
      spines_(fabric.demand_aware.spines),
      senders_(fabric.tors),
      drafted_to_(fabric.tors),
      slots_(fabric.tors * spines_),
      groups_(2 * spines_) {}

bool Draft::confirm(CrossConnect circuit) {
  Sender& state = senders_[circuit.src];
  if (holds(state.confirmed, circuit.spine) || !staged(circuit)) return false;
  state.confirmed |= only(circuit.spine);
  awaited_ -= holds(state.awaited, circuit.spine) ? 1 : 0;
  state.awaited &= ~only(circuit.spine);
  return true;
}

std::vector<CrossConnect> Draft::going() const {
  std::vector<CrossConnect> circuits;
  for (const TorId src : touched_) {
    for_each_spine(senders_[src].drafted & senders_[src].confirmed, [&](Spine spine) {
      if (const TorId dst = slot(src, spine).value(); dst != kNoTor) circuits.push_back({spine, src, dst});
    });
  }
  return circuits;
}

HELIO_INNER_LOOP void Draft::flush(Time now, SpineSet spines, const PortTable& ports,
                                   std::vector<Change>& changes, std::vector<Circuit>& unneeded) {
  const auto load = [&](TorId src) {
    prefetch(src, 0);
    prefetch(src, static_cast<Spine>(spines_ - 1));
    prefetch(src);
    ports.prefetch(sender(src));
  };
  for_each_ahead<8>(touched_, load, [&](TorId src) {
    Sender& state = senders_[src];
    const SpineSet changed = state.drafted & spines;
    for_each_spine(changed, [&](Spine spine) {
      const TorId dst = ports.peer(sender(src), spine);
      Slot& staged = slots_[index(src, spine)];
      if (dst != kNoTor) {
        groups_[(2 * spine) + 1].push_back({id_of(spine), src, dst});
        drafted_to_[dst] &= ~only(spine);
      } else if (ports.peer(receiver(staged.value()), spine) == kNoTor) {
        // A circuit whose receive port goes to another sender is displaced without a word.
        groups_[std::size_t{2} * spine].push_back({id_of(spine), src, dst});
      }
      staged = {dst, now};
    });
    const SpineSet made = changed & ~ports.empty(sender(src));
    const SpineSet for_traffic = made & ~ports.own_cheaper_than(sender(src), kLeastTraffic);
    for_each_spine(made & ports.own_cheaper_than(sender(src), kFullLink / 2), [&](Spine spine) {
      const TorId dst = ports.peer(sender(src), spine);
      if (ports.own_cost(sender(src), spine) < scale_.full_circuit({src, dst}) / 2)
        unneeded.push_back({id_of(spine), src, dst});
    });
    awaited_ += count(for_traffic) - count(state.awaited & changed);
    state = {state.drafted & ~changed, state.confirmed & ~changed, (state.awaited & ~changed) | for_traffic};
  });
  std::erase_if(touched_, [&](TorId src) { return senders_[src].drafted == 0; });
  touched_spines_ &= ~spines;

  std::size_t total = 0;
  for (const std::vector<Change>& group : groups_) total += group.size();
  changes.reserve(total);
  for (std::vector<Change>& group : groups_) {
    changes.insert(changes.end(), group.begin(), group.end());
    group.clear();
  }
}

}  // namespace heliostat::planning
