// The loops here run over flat lists, fetch ahead, and take few branches that depend on a pair. Items are
// filled in field by field: one that is built on the stack from narrow fields stalls the processor when it is
// copied.
#include "control/planner/placer/placer.h"

#include <numeric>

#include "control/planner/placer/side_masks.h"

namespace heliostat::planning {
namespace {

template <class Mask>
class MaskPlacer final : public Placer {
 public:
  MaskPlacer(const Board& board, const Ledger& ledger, Staging& staging)
      : board_(board),
        ledger_(ledger),
        staging_(staging),
        link_(board.fabric().link.value),
        sides_(2 * board.fabric().tors),
        lacks_(kUsualItemsATor * board.fabric().tors),
        stage_(kUsualItemsATor * board.fabric().tors) {}

  void begin(Effort& effort) override;
  void read(const DemandRows& rows, std::size_t from, Effort& effort) override;
  void fit(bool much_has_changed, Effort& effort) override;
  void swap(std::int64_t unheard, Effort& effort) override;
  [[nodiscard]] bool awaits_swaps(Time now) const override {
    return std::ranges::any_of(std::span(lacks_).first(needs_),
                               [&](const Lack& lack) { return is_due(lack, now); });
  }
  std::span<const Placed> end_stage(Plan& plan) override;

 private:
  using Ports = SideMasks<Mask>;
  static constexpr std::size_t kUsualItemsATor = 8;
  static constexpr std::size_t kAhead = 12;
  // The circuits of the stage in hand cannot move yet, but in the next they can, and need no room for it.
  static constexpr int kMostTries = 2;

  // A pair with traffic beyond its circuits.
  struct Lack {
    TorPair pair;
    ShortRate rate;
    std::uint16_t row = 0;  // Its sender's `rows_read`. A later row finds the pair again, if it still lacks.
    std::uint8_t share = kAlways;
    std::uint8_t circuits = 0;
    std::uint8_t swaps_tried = 0;
    std::uint8_t held_for = 0;  // So many ticks from when it was read, to rule out a brief need.
    std::uint8_t read_at = 0;   // In ticks since the placer began, rounded up.
  };
  // The circuit at the side `near` leaves `spine`, which the need then takes.
  struct Swap {
    Side near;
    Spine spine = 0;
    Worth cost = 0;
    bool is_estimate = false;
  };

  // Lacks keep time in ticks, of which a flight time has fewer than a byte can count.
  [[nodiscard]] Duration tick() const { return board_.flight_time() / 128; }
  [[nodiscard]] std::uint8_t ticks_in(Duration time) const {
    return static_cast<std::uint8_t>(std::min<std::int64_t>((time + tick() - 1ns) / tick(), 255));
  }
  [[nodiscard]] bool is_due(const Lack& lack, Time now) const {
    return lack.swaps_tried < kMostTries &&
           (lack.held_for == 0 || now >= began_ + tick() * (lack.read_at + lack.held_for));
  }
  void copy(Side side);
  void read(TorId src, ShortRate remainder, const auto& pairs);
  void revive(TorId src, const auto& pairs);
  void add_to_receiver(const Lack& lack, int sign);
  void add_to_receivers(std::size_t from);
  void find_needs(std::size_t from, Effort& effort);
  [[nodiscard]] Worth next_worth(const Lack& lack) const {
    return board_.scale().claim({lack.rate, lack.pair.dst, lack.share}).worth(lack.circuits + 1);
  }
  [[nodiscard]] bool is_contested(TorPair pair) const {
    return (int{sides_[sender(pair.src)].is_contested(link_)} |
            int{sides_[receiver(pair.dst)].is_contested(link_)}) != 0;
  }
  [[nodiscard]] Spine best_spine(const Ports& from, const Ports& to) const;
  void make_room_in_stage();
  void connect(CrossConnect circuit, Worth worth, bool swaps);
  void meet(Lack& lack, Spine spine, Worth worth, bool swaps);
  bool fit(Lack& lack);
  void prefetch_blockers(TorPair pair) const;
  Swap* list_swaps(Time now, Side staying, Side near, Worth& budget, Swap* end) const;
  [[nodiscard]] CrossConnect blocker_of(const Swap& swap) const {
    const TorPair pair = pair_of(swap.near, sides_[swap.near].peer[swap.spine]);
    return {swap.spine, pair.src, pair.dst};
  }
  bool may_take_dark(CrossConnect lit, std::int64_t unheard);
  bool make(const Swap& swap, Lack& lack, std::int64_t unheard);
  bool meet_by_swap(Time now, Lack& lack, std::int64_t unheard);

  const Board& board_;
  const Ledger& ledger_;
  Staging& staging_;
  const std::int64_t link_;
  IdVector<Side, Ports> sides_;
  Mask prompt_ = 0;  // The spines that are not slow.
  Time began_;
  std::int64_t shifted_ = 0;
  std::vector<Lack> lacks_;  // Of these, only the first `needs_` count. Each wants another circuit.
  std::size_t needs_ = 0;
  std::vector<Placed> stage_;  // Likewise the first `staged_`.
  std::size_t staged_ = 0;
  std::uint8_t stage_number_ = 0;  // If it wraps, a few circuits may pass for fresh, and not be moved.
};

template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::copy(Side side) {
  const PortTable& table = board_.ports();
  Ports& ports = sides_[side];
  table.copy_peers(side, ports.peer);
  const auto below = [&](Worth cost) { return Ports::mask_of(table.own_cheaper_than(side, cost)); };
  ports.spare = below(kMostSpare + 1);
  ports.empty = below(kFreed);
  ports.kept = static_cast<Mask>(~below(kIdle));
  ports.fixed = static_cast<Mask>(~below(kLocked) | (below(kLeastTraffic) & ~ports.spare));
  ports.dark = ports.placed = ports.fresh = 0;
  ports.shifted = 0;
  ports.rows_read = 0;
  ports.unserved = ports.uncarried =
      static_cast<std::int32_t>(std::min(ledger_.loads().unplanned[side], kMaxDemand).value);
}

// The ledger's loads are the start of the bounds. Where it is behind the board, the rows are read as if new.
template <class Mask>
void MaskPlacer<Mask>::begin(Effort& effort) {
  began_ = effort.now;
  prompt_ = static_cast<Mask>(~Ports::mask_of(board_.ports().slow()));
  shifted_ = 0;
  needs_ = 0;
  for (const Side side : sides_.ids()) copy(side);
  const Mask all = Ports::mask_of(board_.all_spines());
  for (const TorId src : board_.rows().ids()) {
    Ports& from = sides_[sender(src)];
    from.remainder = ledger_.loads().senders[src].remainder;
    from.guessed = board_.has_guesses(src);
    if (const Mask fixed = from.fixed & all; fixed != 0) {
      // A circuit that does not work keeps its ports, but counts for nothing.
      const auto broken = static_cast<Mask>(fixed & ~Ports::mask_of(board_.working(src)));
      for (Mask left = broken; left != 0; left = Ports::but_lowest(left))
        from.peer[Ports::lowest(left)] = kNoTor;
    }
    const auto dark =
        static_cast<Mask>(~Ports::mask_of(board_.draft().lit(src)) & ~from.spines_to(kNoTor) & all);
    for (Mask left = dark; left != 0; left = Ports::but_lowest(left)) {
      const Spine spine = Ports::lowest(left);
      for (Ports* ports : {&from, &sides_[receiver(from.peer[spine])]}) {
        ports->dark |= Ports::bit(spine);
        Ports::raise(ports->uncarried, link_);
      }
    }
  }
  effort.work += std::ssize(sides_) * kWorkPerCopiedSide;
  const auto read_stored = [&](TorId src) {
    const Row& row = board_.row(src);
    read(src, row.remainder, row.pairs);
    effort.work += kWorkPerRowRead;
  };
  ledger_.for_each_unbooked(read_stored);
  add_to_receivers(0);
  // The burst may free ports for pairs that were waiting before it.
  const Rate heavy = board_.scale().rate_of(board_.threshold());
  for (const TorId src : board_.rows().ids()) {
    if (ledger_.loads().unplanned[sender(src)] >= heavy && sides_[sender(src)].rows_read == 0)
      read_stored(src);
  }
  find_needs(0, effort);
}

// Some pair of the row has circuits that were idle. They are busy again, unless they have lost a port.
template <class Mask>
[[gnu::noinline]] void MaskPlacer<Mask>::revive(TorId src, const auto& pairs) {
  Ports& from = sides_[sender(src)];
  for (const auto& pair : pairs) {
    Ports& to = sides_[receiver(pair.dst)];
    for (Mask left = from.spines_to(pair.dst) & from.spare; left != 0; left = Ports::but_lowest(left)) {
      const Spine spine = Ports::lowest(left);
      if (to.peer[spine] != src || (to.spare & Ports::bit(spine)) == 0) {
        from.peer[spine] = kNoTor;
        continue;
      }
      for (Ports* ports : {&from, &to}) ports->spare &= static_cast<Mask>(~Ports::bit(spine));
    }
  }
}

// Lists the pairs with traffic beyond their circuits after the needs, for find_needs().
template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::read(TorId src, ShortRate remainder, const auto& pairs) {
  if (lacks_.size() < needs_ + pairs.size()) lacks_.resize(2 * (needs_ + pairs.size()));
  Ports& from = sides_[sender(src)];
  const std::uint16_t row = ++from.rows_read;
  const std::int64_t link = link_;
  Mask named = 0;
  std::int64_t unserved = 0;
  Lack* end = nullptr;
  for (bool is_sure = false; !is_sure;) {
    named = 0;
    unserved = 0;
    end = lacks_.data() + needs_;
    for (const auto& pair : pairs) {
      const Mask spines = from.spines_to(pair.dst);
      const int circuits = Ports::size_of(spines);
      const std::int64_t beyond = pair.rate.value - (link * circuits);
      named |= spines;
      unserved += std::max<std::int64_t>(beyond, 0);
      end->pair.src = src;
      end->rate = pair.rate;
      end->pair.dst = pair.dst;
      end->row = row;
      end->share = pair.share;
      end->circuits = static_cast<std::uint8_t>(circuits);
      end += beyond > 0 ? 1 : 0;
    }
    is_sure = (named & from.spare) == 0;
    if (!is_sure) revive(src, pairs);
  }
  needs_ = static_cast<std::size_t>(end - lacks_.data());
  from.remainder = remainder;
  from.unserved = from.uncarried = 0;
  Ports::raise(from.unserved, unserved);
  Ports::raise(from.uncarried, unserved + (link * Ports::size_of(from.dark & named)));
  // A guess may be for a pair that has just ended, and then keeps its circuits.
  const auto idle = static_cast<Mask>(from.guessed ? 0 : ~(named | from.spare | from.fixed));
  from.release(idle);
  for (Mask left = idle; left != 0; left = Ports::but_lowest(left)) {
    const Spine spine = Ports::lowest(left);
    sides_[receiver(from.peer[spine])].release(Ports::bit(spine));
  }
}

template <class Mask>
void MaskPlacer<Mask>::read(const DemandRows& rows, std::size_t from, Effort& effort) {
  const std::size_t known = needs_;
  for (std::size_t at = from; at < rows.size(); ++at) {
    prefetch_line(sides_[sender(rows.heads[std::min(at + kAhead, rows.size() - 1)].src)]);
    const RowView row = rows[at];
    read(row.src, row.remainder, row.pairs);
  }
  effort.work += kWorkPerRowRead * static_cast<std::int64_t>(rows.size() - from);
  add_to_receivers(known);
  find_needs(known, effort);
}

template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::add_to_receiver(const Lack& lack, int sign) {
  Ports& to = sides_[receiver(lack.pair.dst)];
  const std::int64_t beyond = sign * (lack.rate.value - (link_ * lack.circuits));
  Ports::raise(to.unserved, beyond);
  Ports::raise(to.uncarried, beyond);
}

// Of what the old rows added, only their needs are taken off again. So the bounds can only be too high.
template <class Mask>
void MaskPlacer<Mask>::add_to_receivers(std::size_t from) {
  for_each_ahead<kAhead>(
      std::span(lacks_).first(needs_).subspan(from),
      [&](const Lack& lack) { prefetch_line(sides_[receiver(lack.pair.dst)]); },
      [&](const Lack& lack) { add_to_receiver(lack, 1); });
}

// Keeps those of the listed pairs that are worth a circuit now.
template <class Mask>
void MaskPlacer<Mask>::find_needs(std::size_t from, Effort& effort) {
  Lack* const lacks = lacks_.data();
  const std::size_t end = needs_;
  const Worth threshold = board_.threshold();
  const std::uint8_t read_at = ticks_in(effort.now - began_);
  std::size_t kept = from;
  for (std::size_t at = from; at < end; ++at) {
    const bool is_need = next_worth(lacks[at]) >= threshold;
    Lack& need = lacks[kept] = lacks[at];
    need.swaps_tried = need.held_for = 0;
    need.read_at = read_at;
    kept += is_need ? 1U : 0U;
  }
  effort.work += static_cast<std::int64_t>(end - from) / kItemsPerWork;
  const auto must_wait = [&](const Lack& lack) {
    return board_.conditions().stale(lack.pair) || ledger_.wait_to_connect(lack.pair) > 0s;
  };
  needs_ = static_cast<std::size_t>(std::remove_if(lacks + from, lacks + kept, must_wait) - lacks);
}

// As PortTable::cheapest(): empty ports first, idle circuits that may be wanted last, and else the lowest
// spine.
template <class Mask>
[[gnu::always_inline]] inline Spine MaskPlacer<Mask>::best_spine(const Ports& from, const Ports& to) const {
  std::uint64_t spines = from.spare & to.spare;
  const auto prefer = [&](std::uint64_t better) {
    spines = (spines & better) != 0 ? spines & better : spines;
  };
  prefer(prompt_);
  prefer(~std::uint64_t{from.kept} & ~std::uint64_t{to.kept});
  prefer(from.empty | to.empty);
  prefer(from.empty & to.empty);
  return static_cast<Spine>(std::countr_zero(spines));
}

// For all that one pair may need.
template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::make_room_in_stage() {
  if (stage_.size() < staged_ + (2 * Ports::kSpines)) stage_.resize(2 * (staged_ + Ports::kSpines));
}

template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::connect(CrossConnect circuit, Worth worth, bool swaps) {
  Ports& from = sides_[sender(circuit.src)];
  Ports& to = sides_[receiver(circuit.dst)];
  Placed& placed = stage_[staged_++];
  const std::uint8_t stage = stage_number_;
  from.seize(circuit.spine, circuit.dst, stage);
  to.seize(circuit.spine, circuit.src, stage);
  placed.circuit.spine = circuit.spine;
  placed.circuit.src = circuit.src;
  placed.worth = static_cast<std::int16_t>(std::max(worth, kLeastTraffic));
  placed.circuit.dst = circuit.dst;
  placed.swaps = swaps;
}

template <class Mask>
[[gnu::always_inline]] inline void MaskPlacer<Mask>::meet(Lack& lack, Spine spine, Worth worth, bool swaps) {
  const auto [src, dst] = lack.pair;
  const auto served = static_cast<std::int32_t>(std::min(lack.rate.value - (link_ * lack.circuits++), link_));
  sides_[sender(src)].unserved -= served;
  sides_[receiver(dst)].unserved -= served;
  connect({spine, src, dst}, worth, swaps);
}

// Returns whether the pair still wants a circuit.
template <class Mask>
[[gnu::always_inline]] inline bool MaskPlacer<Mask>::fit(Lack& lack) {
  const Ports& from = sides_[sender(lack.pair.src)];
  const Ports& to = sides_[receiver(lack.pair.dst)];
  make_room_in_stage();
  const Claim claim = board_.scale().claim({lack.rate, lack.pair.dst, lack.share});
  for (Worth worth = claim.worth(lack.circuits + 1); worth >= board_.threshold();
       worth = claim.worth(lack.circuits + 1)) {
    if ((from.spare & to.spare) == 0) return true;
    meet(lack, best_spine(from, to), worth, false);
  }
  return false;
}

// Needs go in the order of their rows. That is as good as any while there are ports for all, and where there
// are not, the board puts the heaviest first.
template <class Mask>
void MaskPlacer<Mask>::fit(bool much_has_changed, Effort& effort) {
  Lack* const lacks = lacks_.data();
  const std::size_t end = needs_;
  const std::size_t staged = staged_;
  std::size_t kept = 0;
  for (std::size_t at = 0; at < end; ++at) {
    const TorPair later = lacks[std::min(at + kAhead, end - 1)].pair;
    prefetch_line(sides_[sender(later.src)]);
    prefetch_line(sides_[receiver(later.dst)]);
    Lack& lack = lacks[at];
    if (much_has_changed) lack.swaps_tried = 0;
    if (lack.row != sides_[sender(lack.pair.src)].rows_read) {
      add_to_receiver(lack, -1);
    } else if (is_contested(lack.pair) || fit(lack)) {
      lacks[kept++] = lack;
    }
  }
  needs_ = kept;
  effort.work += static_cast<std::int64_t>(end + staged_ - staged) / kItemsPerWork;
}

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
  const Worth charge_if_placed = margins.shift_charge(kFullLink, std::max<Duration>(now - began_, 1ns));
  const Mask fresh = ports.fresh_in(stage_number_);
  for (auto left = static_cast<Mask>(sides_[staying].spare & ~(ports.spare | ports.fixed | fresh)); left != 0;
       left = Ports::but_lowest(left)) {
    const Spine spine = Ports::lowest(left);
    const TorId peer = ports.peer[spine];
    const bool placed = (ports.placed & Ports::bit(spine)) != 0;
    const Worth on_board = board_.ports().own_cost(near, spine);
    const Worth price = placed ? kFullLink : on_board;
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
  const Room::Bounds bounds{.sent = Rate(from.uncarried + link_),
                            .received = Rate(to.uncarried + link_),
                            .own = Rate(std::min(from.unserved, to.unserved) + (link_ * own_dark)),
                            .remainder = from.remainder,
                            .more_dark = unheard + static_cast<std::int64_t>(staged_) + 1};
  return staging_.admits_shift(lit.pair(), bounds, {from.shifted, to.shifted, shifted_});
}

template <class Mask>
bool MaskPlacer<Mask>::make(const Swap& swap, Lack& lack, std::int64_t unheard) {
  const CrossConnect blocker = blocker_of(swap);
  if (board_.conditions().stale(blocker.pair())) return false;
  Ports& from = sides_[sender(blocker.src)];
  Ports& to = sides_[receiver(blocker.dst)];
  // With fast optics, even one of the placer's own may have lit by now.
  if ((from.dark & Ports::bit(blocker.spine)) == 0 || (board_.lit(blocker) && board_.ports().has(blocker))) {
    if (!may_take_dark(blocker, unheard)) return false;
    ++shifted_;
    for (Ports* ports : {&from, &to}) {
      Ports::raise(ports->uncarried, link_);
      ++ports->shifted;
    }
  }
  const Spine other = best_spine(from, to);
  Ports& far = sends(swap.near) ? to : from;
  far.peer[blocker.spine] = kNoTor;
  far.release(Ports::bit(blocker.spine));
  meet(lack, blocker.spine, next_worth(lack), true);
  connect({other, blocker.src, blocker.dst}, kFullLink, false);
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
    if (make(best, lack, unheard)) return true;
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
void MaskPlacer<Mask>::swap(std::int64_t unheard, Effort& effort) {
  constexpr std::size_t kSoon = 2;
  const auto meet_all = [&](Lack& lack) {
    if (is_contested(lack.pair)) return false;
    while (fit(lack)) {
      effort.work += kWorkPerSwapAhead;
      if (!meet_by_swap(effort.now, lack, unheard)) return false;
    }
    return true;
  };
  const std::size_t end = std::exchange(needs_, 0);
  for (std::size_t at = 0; at < end; ++at) {
    if (at + kSoon < end && is_due(lacks_[at + kSoon], effort.now))
      prefetch_blockers(lacks_[at + kSoon].pair);
    Lack& lack = lacks_[at];
    if (is_due(lack, effort.now)) {
      ++lack.swaps_tried;
      if (meet_all(lack)) continue;
    }
    lacks_[needs_++] = lack;
  }
  effort.work += staging_.take_work();
}

// A counting sort by spine.
template <class Mask>
std::span<const Placed> MaskPlacer<Mask>::end_stage(Plan& plan) {
  const std::span<const Placed> stage(stage_.data(), std::exchange(staged_, 0));
  if (stage.empty()) return stage;
  ++stage_number_;
  std::array<std::uint32_t, Ports::kSpines + 1> starts{};
  for (const Placed& placed : stage) ++starts[placed.circuit.spine + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  plan.stage.changes.resize(stage.size());
  const std::span<Change> changes = plan.stage.changes;
  const SpineId first_spine = board_.draft().id_of(0);
  for (const Placed& placed : stage) {
    Change& change = changes[starts[placed.circuit.spine]++];
    change.spine = SpineId(first_spine.value + placed.circuit.spine);
    change.src = placed.circuit.src;
    change.dst = placed.circuit.dst;
    if (placed.worth < kFullLink / 2) plan.unneeded.push_back(board_.draft().circuit_of(placed.circuit));
  }
  return stage;
}

}  // namespace

std::unique_ptr<Placer> make_placer(const Board& board, const Ledger& ledger, Staging& staging) {
  if (!board.ports().plain() || board.spines() == 0) return nullptr;
  if (board.spines() <= SideMasks<std::uint16_t>::kSpines)
    return std::make_unique<MaskPlacer<std::uint16_t>>(board, ledger, staging);
  if (board.spines() <= SideMasks<std::uint64_t>::kSpines)
    return std::make_unique<MaskPlacer<std::uint64_t>>(board, ledger, staging);
  return nullptr;
}

}  // namespace heliostat::planning
