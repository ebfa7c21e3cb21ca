// Each pair's demand, set against the circuits it has.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/check.h"
#include "fabric/demand.h"
#include "fabric/fabric.h"
#include "planner/sixteen.h"
#include "planner/stamped.h"
#include "planner/wire.h"

namespace heliostat::planning {

struct PairState {
  Rate rate;
  int circuits = 0;  // That work or will.
  int lit = 0;
  Time since;  // When it last came to want more circuits.
};

// A pair that has been turned away, as seen from one of its ends.
struct Waiter {
  TorId peer;
  std::int16_t worth = 0;
};

// The slot of every pair without demand. It stays zero, and shares its cache lines with the first slots.
inline constexpr unsigned kNoSlot = 0;

// Where a pair's state is kept, until its sender's next row.
struct Place {
  TorPair pair;
  unsigned slot = kNoSlot;

  [[nodiscard]] bool has_demand() const { return slot != kNoSlot; }
};

// Holds the pairs that have demand, and keeps sums of them for each end. A pair keeps one slot of its
// sender's row for life, and the lowest free slot is taken first, so a row of up to fifteen pairs is read in
// four cache lines.
class DemandBook {
 public:
  explicit DemandBook(const Fabric& fabric);

  // The worth of a pair's `k`-th circuit, from 1.
  [[nodiscard]] Worth worth(Rate rate, std::int64_t k) const { return worth_of(carried(rate, k)); }
  [[nodiscard]] Rate carried(Rate rate, std::int64_t k) const {
    return Rate(std::min(std::max<std::int64_t>(rate.value - (link_.value * (k - 1)), 0), link_.value));
  }
  [[nodiscard]] int wanted(Rate rate) const {
    return static_cast<int>(circuits_wanted(rate, link_, threshold_));
  }
  // The worth of a pair's next circuit, or 0 if it wants none.
  [[nodiscard]] Worth unmet(const PairState& state) const {
    const Rate next = carried(state.rate, state.circuits + 1);
    return next >= threshold_ ? worth_of(next) : 0;
  }
  [[nodiscard]] Worth unmet(TorPair pair) const { return unmet(state(pair)); }
  // The least that a wanted circuit is worth.
  [[nodiscard]] Worth threshold() const { return worth_of(threshold_); }

  [[nodiscard]] Place find(TorPair pair) const { return {pair, rows_[pair.src].slot_of(pair.dst)}; }
  // A pair without demand gives a state of zeros.
  [[nodiscard]] PairState state(Place place) const {
    const Row& row = rows_[place.pair.src];
    const Stamped<Counts> status = row.status[place.slot];
    return {row.rates[place.slot], status.value().circuits, status.value().lit, status.time()};
  }
  [[nodiscard]] PairState state(TorPair pair) const { return state(find(pair)); }
  // Calls `visit(pair, state)` for each pair of a sender.
  void for_each_pair(TorId src, auto&& visit) const;

  // Lists a pair at both of its ends, until what it lacks changes. Does nothing if that is no longer `need`.
  void park(Need need);
  [[nodiscard]] std::size_t waiters(End end) const {
    return sends(end) ? static_cast<std::size_t>(count(rows_[tor_of(end)].parked))
                      : parked_to_[tor_of(end)].size();
  }
  // `visit` takes a Need, and must not change who waits at this end.
  void for_each_waiter(End end, auto&& visit) const;

  // How many circuits all pairs at an end want.
  [[nodiscard]] std::int64_t wanted(End end) const { return sums_[end].wanted; }
  // Traffic of named pairs beyond their lit circuits.
  [[nodiscard]] Rate unserved(End end) const { return sums_[end].unserved; }
  [[nodiscard]] Rate total_unserved() const { return total_unserved_; }
  [[nodiscard]] Rate remainder(TorId tor) const { return rows_[tor].remainder; }
  [[nodiscard]] Rate total_remainder() const { return total_remainder_; }
  [[nodiscard]] Bytes free_buffer(TorId tor) const { return rows_[tor].free_buffer; }

  // These start to load what a change will touch.
  void prefetch_row(TorId src) const {
    const Row& row = rows_[src];
    prefetch_line(row);
    prefetch_line(row.rates);
    prefetch_line(row.status);
    prefetch_line(row.status[64 / sizeof(row.status[0])]);
  }
  void prefetch_sums(End end) const { prefetch_line(sums_[end]); }
  void prefetch_all_sums() const {
    for (std::size_t end = 0; end < sums_.size(); end += 64 / sizeof(Sums)) prefetch_sums(End(end));
  }
  void prefetch_waiters(End end) const;

  // Takes a new row. For each pair whose rate has moved enough to matter, calls `revise(place, rate)`, which
  // must store that rate.
  void set_row(const RowView& row, auto&& revise);
  // Does nothing for a pair without demand.
  void store(Place place, const PairState& after);
  // The same, for a pair that has gained a circuit which is still dark.
  void add_circuit(Place place);
  void add_wanted(TorPair pair, int circuits) {
    sums_[sender(pair.src)].wanted += circuits;
    sums_[receiver(pair.dst)].wanted += circuits;
  }

 private:
  static constexpr int kScaleBits = 32;
  static constexpr std::int64_t kRateSteps = 16;

  using SlotSet = LaneSet;
  struct Counts {
    std::uint8_t circuits;
    std::uint8_t lit;
  };
  // An odd number of cache lines, so that the first ones use all of a cache's sets.
  struct alignas(64) Row {
    [[nodiscard]] unsigned slot_of(TorId dst) const {
      const auto among = [&](unsigned from) {
        return Sixteen::load(&dsts[from]).equal_to(dst.value) << from;
      };
      SlotSet found = among(0);
      if ((used >> (Sixteen::kSize + 1)) != 0) found |= among(Sixteen::kSize) | among(2 * Sixteen::kSize);
      return static_cast<unsigned>(std::bit_width(found));
    }
    [[nodiscard]] TorId& dst(unsigned slot) { return dsts[slot - 1]; }
    [[nodiscard]] TorId dst(unsigned slot) const { return dsts[slot - 1]; }

    SlotSet used = 0;
    SlotSet parked = 0;
    Rate remainder;
    Bytes free_buffer;
    std::array<TorId, kMaxRowEntries> dsts;
    std::array<ShortRate, kMaxRowEntries + 1> rates;
    std::array<std::int16_t, kMaxRowEntries + 1> parked_worths{};
    alignas(64) std::array<Stamped<Counts>, kMaxRowEntries + 1> status;
    std::array<char, 64> padding{};
  };
  static_assert(kMaxRowEntries == std::size_t{3} * Sixteen::kSize && sizeof(Row) / 64 % 2 == 1);

  struct Sums {
    Rate unserved;
    std::int64_t wanted = 0;
  };

  [[nodiscard]] Worth worth_of(Rate carried) const {
    return static_cast<Worth>((carried.value * worth_scale_) >> kScaleBits);
  }
  // Whether a new rate could change a decision. Backlog alone moves most rates a little in every report.
  [[nodiscard]] bool matters(Rate known, Rate fresh) const {
    const Rate step(std::abs(known.value - fresh.value));
    return exact_ || step * kRateSteps > std::min(known, link_) || wanted(known) != wanted(fresh);
  }
  void unpark(Place place);

  Rate link_;
  Rate threshold_;
  std::int64_t worth_scale_;
  bool exact_;  // Policies that plan in rounds have no margins, so every change of rate counts.
  IdVector<TorId, Row> rows_;
  IdVector<TorId, std::vector<Waiter>> parked_to_;
  IdVector<End, Sums> sums_;
  Rate total_unserved_;
  Rate total_remainder_;
};

void DemandBook::for_each_pair(TorId src, auto&& visit) const {
  const Row& row = rows_[src];
  for_each_lane(row.used, [&](unsigned slot) {
    const TorPair pair{src, row.dst(slot)};
    visit(pair, state(Place{pair, slot}));
  });
}

void DemandBook::for_each_waiter(End end, auto&& visit) const {
  const TorId tor = tor_of(end);
  if (sends(end)) {
    const Row& row = rows_[tor];
    for_each_lane(row.parked,
                  [&](unsigned slot) { visit(Need{{tor, row.dst(slot)}, row.parked_worths[slot]}); });
  } else {
    for (const Waiter waiter : parked_to_[tor]) visit(Need{{waiter.peer, tor}, waiter.worth});
  }
}

void DemandBook::set_row(const RowView& fresh, auto&& revise) {
  HELIO_CHECK(fresh.pairs.size() <= kMaxRowEntries);
  Row& row = rows_[fresh.src];
  total_remainder_ += fresh.remainder - std::exchange(row.remainder, fresh.remainder);
  row.free_buffer = fresh.free_buffer;

  // Which pairs have changed is hard to predict, so they are picked out without a branch.
  SlotSet kept = 0;
  LaneSet changed = 0;  // By position in `fresh`.
  std::array<unsigned, kMaxRowEntries> slots;
  for (std::size_t at = 0; at < fresh.pairs.size(); ++at) {
    const unsigned slot = row.slot_of(fresh.pairs[at].dst);
    slots[at] = slot;
    kept |= only(slot);
    changed |= LaneSet{row.rates[slot] != fresh.pairs[at].rate} << at;
  }
  for_each_lane(row.used & ~kept,
                [&](unsigned slot) { revise(Place{{fresh.src, row.dst(slot)}, slot}, Rate()); });
  for_each_lane(changed, [&](std::size_t at) {
    const PairDemand pair = fresh.pairs[at];
    unsigned slot = slots[at];
    if (slot == kNoSlot) {
      slot = first(~row.used & ~only(kNoSlot));
      row.used |= only(slot);
      row.dst(slot) = pair.dst;
    } else if (!matters(row.rates[slot], pair.rate)) {
      return;
    }
    revise(Place{{fresh.src, pair.dst}, slot}, Rate(pair.rate));
  });
}

inline void DemandBook::store(Place place, const PairState& after) {
  if (!place.has_demand()) return;
  const PairState before = state(place);
  const auto beyond_lit = [&](const PairState& state) {
    return Rate(std::max<std::int64_t>(state.rate.value - (link_.value * state.lit), 0));
  };
  const Rate more_unserved = beyond_lit(after) - beyond_lit(before);
  total_unserved_ += more_unserved;
  sums_[sender(place.pair.src)].unserved += more_unserved;
  sums_[receiver(place.pair.dst)].unserved += more_unserved;

  Row& row = rows_[place.pair.src];
  if (holds(row.parked, place.slot) && unmet(after) != row.parked_worths[place.slot]) unpark(place);
  row.rates[place.slot] = after.rate;
  if (after.rate == Rate()) {
    row.status[place.slot] = {};
    row.dst(place.slot) = kNoTor;
    row.used &= ~only(place.slot);
  } else {
    row.status[place.slot] = {
        {static_cast<std::uint8_t>(after.circuits), static_cast<std::uint8_t>(after.lit)}, after.since};
  }
}

inline void DemandBook::add_circuit(Place place) {
  Row& row = rows_[place.pair.src];
  const Stamped<Counts> before = row.status[place.slot];
  row.status[place.slot] = {{static_cast<std::uint8_t>(before.value().circuits + 1), before.value().lit},
                            before.time()};
  if (holds(row.parked, place.slot)) unpark(place);
}

}  // namespace heliostat::planning
