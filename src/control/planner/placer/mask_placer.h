// The placer, for masks of one width. reading.cpp finds its needs, placer.cpp fits them, and swapping.cpp has
// its swaps.
//
// The loops run over flat lists, fetch ahead, and take few branches that depend on a pair. Items are filled
// in field by field: one that is built on the stack from narrow fields stalls the processor when it is
// copied.
#pragma once

#include "control/planner/placer/placer.h"
#include "control/planner/placer/side_masks.h"

namespace heliostat::planning {

template <class Mask>
class MaskPlacer final : public Placer {
 public:
  MaskPlacer(const Board& board, const Ledger& ledger, Staging& staging)
      : board_(board),
        ledger_(ledger),
        staging_(staging),
        scale_(board.scale()),
        sides_(2 * board.fabric().tors),
        lacks_(kUsualItemsATor * board.fabric().tors),
        stage_(kUsualItemsATor * board.fabric().tors) {}

  void begin(Effort& effort) override;
  void read(const DemandRows& rows, std::size_t from, std::size_t end, Effort& effort) override;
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
  [[nodiscard]] std::int64_t link_of(TorPair pair) const { return scale_.circuit_rate(pair).value; }
  [[nodiscard]] Worth next_worth(const Lack& lack) const {
    return scale_.claim(lack.pair.src, {lack.rate, lack.pair.dst, lack.share}).worth(lack.circuits + 1);
  }
  [[nodiscard]] bool looks_contested(TorPair pair) const {
    return (int{sides_[sender(pair.src)].looks_contested(link_of(pair))} |
            int{sides_[receiver(pair.dst)].looks_contested(link_of(pair))}) != 0;
  }
  void add_wanted(TorPair pair, int circuits);
  void count_wanted();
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
  bool make(Time now, const Swap& swap, Lack& lack, std::int64_t unheard);
  bool meet_by_swap(Time now, Lack& lack, std::int64_t unheard);

  const Board& board_;
  const Ledger& ledger_;
  Staging& staging_;
  const WorthScale scale_;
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
[[gnu::always_inline]] inline void MaskPlacer<Mask>::add_to_receiver(const Lack& lack, int sign) {
  Ports& to = sides_[receiver(lack.pair.dst)];
  const std::int64_t beyond = sign * (lack.rate.value - (link_of(lack.pair) * lack.circuits));
  Ports::raise(to.unserved, beyond);
  Ports::raise(to.uncarried, beyond);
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
  const std::int64_t link = link_of(lack.pair);
  const auto served = static_cast<std::int32_t>(std::min(lack.rate.value - (link * lack.circuits++), link));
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
  const Claim claim = scale_.claim(lack.pair.src, {lack.rate, lack.pair.dst, lack.share});
  for (Worth worth = claim.worth(lack.circuits + 1); worth >= board_.threshold();
       worth = claim.worth(lack.circuits + 1)) {
    if ((from.spare & to.spare) == 0) return true;
    meet(lack, best_spine(from, to), worth, false);
  }
  return false;
}

}  // namespace heliostat::planning
