// The placer's swaps, for needs whose two sides have spare ports only on different spines.
#include "control/planner/placer/mask_placer.h"

namespace heliostat::planning {

template <class Mask>
void MaskPlacer<Mask>::prefetch_blockers(TorPair pair) const {
  for (const auto& [staying, near] :
       {std::pair{sender(pair.src), receiver(pair.dst)}, {receiver(pair.dst), sender(pair.src)}}) {
    const Ports& ports = sides_[near];
    board_.ports().prefetch(near);
    for (auto left = static_cast<Mask>(sides_[staying].spare & ~(ports.spare | ports.fixed)); left != 0;
         left = Ports::but_lowest(left))
      prefetch_line(sides_[facing(near, ports.peer[Ports::lowest(left)])]);
  }
}

// Writes them from `end` on, and returns the new end. Prices are the board's, which may be a row behind. A
// swap must cost less than an eviction would, so this also lowers the budget.
template <class Mask>
auto MaskPlacer<Mask>::list_swaps(Time now, Side staying, Side near, Worth& budget, Swap* end) const
    -> Swap* {
  const Ports& ports = sides_[near];
  const Margins& margins = ledger_.margins();
  const Worth bar = std::max(ledger_.bars().at(near), kLeastTraffic + 1);
  const Worth full = scale_.full_circuit({tor_of(near), tor_of(near)});  // The most of any circuit there.
  const Worth charge_if_placed = margins.shift_charge(full, std::max<Duration>(now - began_, 1ns));
  const Mask fresh = ports.fresh_in(stage_number_);
  for (auto left = static_cast<Mask>(sides_[staying].spare & ~(ports.spare | ports.fixed | fresh)); left != 0;
       left = Ports::but_lowest(left)) {
    const Spine spine = Ports::lowest(left);
    const TorId peer = ports.peer[spine];
    const bool placed = (ports.placed & Ports::bit(spine)) != 0;
    const Worth on_board = board_.ports().own_cost(near, spine);
    const Worth price = placed ? full : on_board;
    const Worth charge = margins.shift_charge(price);
    budget = std::min(budget, price);
    end->near = near;
    end->spine = spine;
    end->cost = placed ? charge_if_placed : charge;
    end->is_estimate = !placed;
    // A pair with a circuit to spare needs no new one, which the board sees to.
    end += int{(sides_[facing(near, peer)].spare & ports.spare) != 0} & int{price >= bar} &
           int{(ports.spines_to(peer) & ports.spare) == 0};
  }
  return end;
}

template <class Mask>
bool MaskPlacer<Mask>::may_take_dark(CrossConnect lit, std::int64_t unheard) {
  const Ports& from = sides_[sender(lit.src)];
  const Ports& to = sides_[receiver(lit.dst)];
  const std::int64_t own_dark = 1 + Ports::size_of(from.spines_to(lit.dst) & from.dark);
  const std::int64_t link = link_of(lit.pair());
  const Room::Bounds bounds{.sent = Rate(from.uncarried + link),
                            .received = Rate(to.uncarried + link),
                            .own = Rate(std::min(from.unserved, to.unserved) + (link * own_dark)),
                            .remainder = from.remainder,
                            .more_dark = unheard + static_cast<std::int64_t>(staged_) + 1};
  return staging_.admits_shift(lit.pair(), bounds, {from.shifted, to.shifted, shifted_});
}

template <class Mask>
bool MaskPlacer<Mask>::make(Time now, const Swap& swap, Lack& lack, std::int64_t unheard) {
  const CrossConnect blocker = blocker_of(swap);
  if (board_.conditions().stale(blocker.pair())) return false;
  Ports& from = sides_[sender(blocker.src)];
  Ports& to = sides_[receiver(blocker.dst)];
  // With fast optics or in a long burst, even one of the placer's own may have lit by now.
  if ((from.dark & Ports::bit(blocker.spine)) == 0 || now >= began_ + board_.flight_time() ||
      (board_.lit(blocker) && board_.ports().has(blocker))) {
    if (!may_take_dark(blocker, unheard)) return false;
    ++shifted_;
    for (Ports* ports : {&from, &to}) {
      Ports::raise(ports->uncarried, link_of(blocker.pair()));
      ++ports->shifted;
    }
  }
  const Spine other = best_spine(from, to);
  Ports& far = sends(swap.near) ? to : from;
  far.peer[blocker.spine] = kNoTor;
  far.release(Ports::bit(blocker.spine));
  meet(lack, blocker.spine, next_worth(lack), true);
  connect({other, blocker.src, blocker.dst}, scale_.full_circuit(blocker.pair()), false);
  return true;
}

// A circuit's age is seldom in the cache, so it is read only for a swap that looks the cheapest. If there is
// no room for that one, there often is for another, at the need's other side.
template <class Mask>
bool MaskPlacer<Mask>::meet_by_swap(Time now, Lack& lack, std::int64_t unheard) {
  const auto [src, dst] = lack.pair;
  std::array<Swap, 2 * Ports::kSpines> swaps;
  Worth budget = ledger_.margins().budget(next_worth(lack));
  Swap* end = list_swaps(now, sender(src), receiver(dst), budget, swaps.data());
  end = list_swaps(now, receiver(dst), sender(src), budget, end);
  while (end != swaps.data()) {
    Swap& best = *std::ranges::min_element(swaps.data(), end, {}, &Swap::cost);
    if (best.cost >= budget) break;
    if (std::exchange(best.is_estimate, false)) {
      const CrossConnect blocker = blocker_of(best);
      staging_.prefetch(blocker.pair());
      best.cost = ledger_.margins().shift_charge(board_.ports().own_cost(best.near, best.spine),
                                                 board_.draft().age(now, blocker));
      continue;
    }
    if (const Duration wait = is_spare(best.cost) ? 0s : ledger_.hold_down().to_swap(src, best.cost);
        wait > 0s && now < began_ + (tick() * lack.read_at) + wait) {
      lack.held_for = ticks_in(wait);
      lack.swaps_tried = 0;
      break;
    }
    if (make(now, best, lack, unheard)) return true;
    // It is nearly always the need's own side that has no room, and so has none for any lit circuit.
    const Side tight = best.near;
    best.cost = kLocked;
    for (Swap& swap : std::span(swaps.data(), end)) {
      if (swap.near == tight && (sides_[tight].dark & Ports::bit(swap.spine)) == 0) swap.cost = kLocked;
    }
  }
  return false;
}

template <class Mask>
void MaskPlacer<Mask>::add_wanted(TorPair pair, int circuits) {
  for (Ports* ports : {&sides_[sender(pair.src)], &sides_[receiver(pair.dst)]})
    ports->wanted = static_cast<std::uint8_t>(std::clamp(ports->wanted + circuits, 0, 255));
}

template <class Mask>
void MaskPlacer<Mask>::count_wanted() {
  const std::span<const Lack> needs = std::span(lacks_).first(needs_);
  for (const Lack& lack : needs)
    sides_[sender(lack.pair.src)].wanted = sides_[receiver(lack.pair.dst)].wanted = 0;
  for (const Lack& lack : needs) {
    const Claim claim = scale_.claim(lack.pair.src, {lack.rate, lack.pair.dst, lack.share});
    add_wanted(lack.pair, claim.wanted(board_.threshold()) - lack.circuits);
  }
}

// Also fits the needs whose sides only looked contested.
template <class Mask>
void MaskPlacer<Mask>::swap(std::int64_t unheard, Effort& effort) {
  constexpr std::size_t kSoon = 2;
  const auto meet_all = [&](Lack& lack) {
    const std::int64_t link = link_of(lack.pair);
    if (sides_[sender(lack.pair.src)].is_contested(link) ||
        sides_[receiver(lack.pair.dst)].is_contested(link))
      return false;
    while (fit(lack)) {
      effort.work += kWorkPerSwapAhead;
      if (!meet_by_swap(effort.now, lack, unheard)) return false;
    }
    return true;
  };
  if (!awaits_swaps(effort.now)) return;
  count_wanted();
  const std::size_t end = std::exchange(needs_, 0);
  effort.work += static_cast<std::int64_t>(end) / kItemsPerWork;
  for (std::size_t at = 0; at < end; ++at) {
    if (at + kSoon < end && is_due(lacks_[at + kSoon], effort.now))
      prefetch_blockers(lacks_[at + kSoon].pair);
    Lack& lack = lacks_[at];
    if (is_due(lack, effort.now)) {
      ++lack.swaps_tried;
      const int had = lack.circuits;
      const bool is_met = meet_all(lack);
      add_wanted(lack.pair, had - lack.circuits);
      if (is_met) continue;
    }
    lacks_[needs_++] = lack;
  }
  effort.work += staging_.take_work();
}

template void MaskPlacer<std::uint16_t>::swap(std::int64_t, Effort&);
template void MaskPlacer<std::uint64_t>::swap(std::int64_t, Effort&);

}  // namespace heliostat::planning
