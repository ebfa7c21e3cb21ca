// Each pair's demand, set against the circuits it has.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "base/check.h"
#include "control/planner/packet_paths.h"
#include "control/planner/shards.h"
#include "control/planner/sixteen.h"
#include "control/planner/stamped.h"
#include "control/planner/wire.h"
#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat::planning {

struct Guess {
  std::uint8_t circuits = 0;
  std::uint8_t worth = 0;
};

struct PairState {
  Demand demand;
  int wanted = 0;    // Circuits that would be over its bar.
  int circuits = 0;  // That work or will.
  int lit = 0;
  Time since;  // When it last came to want more circuits.
  Guess guess;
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
// six cache lines.
class DemandBook {
 public:
  // What storing a pair's state leaves to do at its receiver.
  struct ReceiverChange {
    TorPair pair;
    std::int16_t wanted = 0;
    bool unparked = false;
    ShortRate unserved;
    ShortRate unplanned;
  };

  // The circuits that are wanted now, and how often so far the demand for one has fallen.
  struct Churn {
    std::int64_t wanted = 0;
    std::int64_t falls = 0;
  };

  DemandBook(const Fabric& fabric, const Shards& shards);

  // The worth of a pair's `k`-th circuit, from 1.
  [[nodiscard]] Worth worth(Demand demand, std::int64_t k) const {
    return worth_of(demand.carried(link_, k));
  }
  [[nodiscard]] Worth worth_of(Rate carried) const {
    return static_cast<Worth>((carried.value * worth_scale_) >> kScaleBits);
  }
  // The circuits that a pair wants however idle the fabric is.
  [[nodiscard]] int surely_wanted(Demand demand) const { return demand.circuits_wanted(link_, threshold_); }
  // The worth of a pair's next circuit, or 0 if it wants none.
  [[nodiscard]] Worth unmet(const PairState& state) const {
    if (state.circuits < state.wanted)
      return std::max(worth(state.demand, state.circuits + 1), kLeastTraffic);
    return state.circuits < state.guess.circuits ? state.guess.worth : 0;
  }
  [[nodiscard]] Worth unmet(TorPair pair) const { return unmet(state(pair)); }
  // The least that a surely wanted circuit is worth.
  [[nodiscard]] Worth threshold() const { return worth_of(threshold_); }

  [[nodiscard]] Place find(TorPair pair) const { return {pair, rows_[pair.src].slot_of(pair.dst)}; }
  // A pair without demand gives a state of zeros.
  [[nodiscard]] PairState state(Place place) const {
    const Row& row = rows_[place.pair.src];
    const Stamped<Counts> status = row.status[place.slot];
    const Slot& slot = row.slots[place.slot];
    return {slot.demand(),           slot.wanted,
            status.value().circuits, status.value().lit,
            status.time(),           holds(row.guessed, place.slot) ? row.guesses[place.slot] : Guess()};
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
  [[nodiscard]] Churn churn() const { return {total(&Totals::wanted), total(&Totals::falls)}; }
  // Traffic of named pairs beyond their lit circuits.
  [[nodiscard]] Rate unserved(End end) const { return sums_[end].unserved; }
  [[nodiscard]] Rate total_unserved() const { return total(&Totals::unserved); }
  // The same beyond all their circuits, lit or not, and the part of that which their own rotor slots cannot
  // take.
  [[nodiscard]] Rate unplanned(End end) const { return sums_[end].unplanned; }
  [[nodiscard]] Rate total_unplanned() const { return total(&Totals::unplanned); }
  [[nodiscard]] Rate total_detoured() const { return total(&Totals::detoured); }
  // At least what any circuit of this sender would carry that is not wanted.
  [[nodiscard]] Rate heaviest_unwanted(TorId src) const { return sums_[sender(src)].heaviest_unwanted; }
  // Whether any sum of this end may have changed since the last call.
  bool take_changed(End end) { return changed_[end] != 0 && std::exchange(changed_[end], 0) != 0; }
  [[nodiscard]] bool congested(TorId tor) const { return sums_[sender(tor)].congested; }
  [[nodiscard]] Rate remainder(TorId tor) const { return sums_[sender(tor)].remainder; }
  [[nodiscard]] Rate total_remainder() const { return total(&Totals::remainder); }
  [[nodiscard]] Bytes free_buffer(TorId tor) const { return rows_[tor].free_buffer; }

  // These start to load what a change will touch.
  void prefetch_row(TorId src) const {
    const Row& row = rows_[src];
    prefetch_line(row);
    prefetch_line(row.slots);
    prefetch_line(row.slots[64 / sizeof(Slot)]);
    prefetch_line(row.status);
    prefetch_line(row.status[64 / sizeof(row.status[0])]);
  }
  void prefetch_sums(End end) const { prefetch_line(sums_[end]); }
  void prefetch_waiters(End end) const;

  // Takes a new row. For each pair whose demand has moved enough to matter, calls `revise(place, demand)`,
  // which must store that demand.
  void set_row(const RowView& row, auto&& revise);
  // The same for every pair of a sender, with the demand that it has. Here `revise` may call note_unwanted()
  // instead, for a pair that stays as it is.
  void review(TorId src, auto&& revise);
  void note_unwanted(TorId src, const PairState& state) {
    ShortRate& heaviest = sums_[sender(src)].heaviest_unwanted;
    heaviest = std::max<Rate>(heaviest, state.demand.carried(link_, state.wanted + 1));
  }
  // Does nothing if the sender's row is full. Otherwise calls `revise` as above, with the demand that the
  // pair has.
  void set_guess(TorPair pair, Guess guess, auto&& revise);
  // Does nothing for a pair without demand or a guess.
  [[nodiscard]] ReceiverChange store_at_sender(Place place, const PairState& after);
  void store_at_receiver(const ReceiverChange& change);

 private:
  static constexpr int kScaleBits = 32;
  static constexpr std::int64_t kRateSteps = 16;

  using SlotSet = LaneSet;
  struct Counts {
    std::uint8_t circuits;
    std::uint8_t lit;
  };
  struct Slot {
    [[nodiscard]] Demand demand() const { return {rate, share}; }

    ShortRate rate;
    std::uint8_t share = kAlways;
    std::uint8_t wanted = 0;
    std::int16_t parked_worth = 0;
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
    [[nodiscard]] bool full() const { return used == only(kMaxRowEntries + 1) - 2; }
    unsigned add(TorId peer) {
      const unsigned slot = first(~used & ~only(kNoSlot));
      used |= only(slot);
      dst(slot) = peer;
      return slot;
    }
    [[nodiscard]] TorId& dst(unsigned slot) { return dsts[slot - 1]; }
    [[nodiscard]] TorId dst(unsigned slot) const { return dsts[slot - 1]; }

    SlotSet used = 0;
    SlotSet parked = 0;
    SlotSet guessed = 0;
    Bytes free_buffer;
    std::array<TorId, kMaxRowEntries> dsts;
    alignas(64) std::array<Slot, kMaxRowEntries + 1> slots;
    alignas(64) std::array<Stamped<Counts>, kMaxRowEntries + 1> status;
    std::array<Guess, kMaxRowEntries + 1> guesses;
  };
  static_assert(kMaxRowEntries == std::size_t{3} * Sixteen::kSize && sizeof(Row) / 64 % 2 == 1);

  struct alignas(32) Sums {
    Rate unserved;
    Rate unplanned;
    std::int32_t wanted = 0;
    // Of senders only.
    ShortRate remainder;
    ShortRate heaviest_unwanted;
    bool congested = false;
  };

  struct Totals {
    Rate unserved;
    Rate unplanned;
    Rate detoured;
    Rate remainder;
    std::int64_t wanted = 0;
    std::int64_t falls = 0;
  };

  // Whether a new demand could change a decision.
  [[nodiscard]] bool matters(Demand known, Demand fresh) const {
    const Rate step(std::abs(known.rate.value - fresh.rate.value));
    return exact_ || step * kRateSteps > std::min(known.rate * 4, link_ * 2) ||
           std::abs(known.share - fresh.share) * kRateSteps > known.share ||
           surely_wanted(known) != surely_wanted(fresh);
  }
  template <class T>
  [[nodiscard]] T total(T Totals::* part) const {
    T sum{};
    for (const Totals& totals : totals_.all()) sum += totals.*part;
    return sum;
  }
  void unpark(TorPair pair);

  const Shards& shards_;
  Rate link_;
  Rate threshold_;
  Rate direct_;
  std::int64_t worth_scale_;
  bool exact_;  // Policies that plan in rounds have no margins, so every change of rate counts.
  IdVector<TorId, Row> rows_;
  IdVector<TorId, std::vector<Waiter>> parked_to_;
  IdVector<End, Sums> sums_;
  IdVector<End, std::uint8_t> changed_;
  PerShard<Totals> totals_;  // By sender.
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
                  [&](unsigned slot) { visit(Need{{tor, row.dst(slot)}, row.slots[slot].parked_worth}); });
  } else {
    for (const Waiter waiter : parked_to_[tor]) visit(Need{{waiter.peer, tor}, waiter.worth});
  }
}

void DemandBook::set_row(const RowView& fresh, auto&& revise) {
  HELIO_CHECK(fresh.pairs.size() <= kMaxRowEntries);
  Row& row = rows_[fresh.src];
  Sums& sums = sums_[sender(fresh.src)];
  totals_[shards_.of(fresh.src)].remainder +=
      fresh.remainder - std::exchange(sums.remainder, fresh.remainder);
  sums.congested = fresh.congested;
  changed_[sender(fresh.src)] = 1;
  row.free_buffer = fresh.free_buffer;

  // Which pairs have changed is hard to predict, so they are picked out without a branch.
  SlotSet kept = 0;
  LaneSet changed = 0;  // By position in `fresh`.
  std::array<unsigned, kMaxRowEntries> slots;
  for (std::size_t at = 0; at < fresh.pairs.size(); ++at) {
    const unsigned slot = row.slot_of(fresh.pairs[at].dst);
    slots[at] = slot;
    kept |= only(slot);
    changed |= LaneSet{row.slots[slot].demand() != fresh.pairs[at].demand()} << at;
  }
  for_each_lane(row.used & ~kept, [&](unsigned slot) {
    if (row.slots[slot].rate != ShortRate()) revise(Place{{fresh.src, row.dst(slot)}, slot}, Demand());
  });
  for_each_lane(changed, [&](std::size_t at) {
    const PairDemand pair = fresh.pairs[at];
    unsigned slot = slots[at];
    if (slot == kNoSlot) {
      if (row.full()) set_guess({fresh.src, row.dst(first(row.guessed & ~kept))}, {}, revise);
      slot = row.add(pair.dst);
      kept |= only(slot);
    } else if (!matters(row.slots[slot].demand(), pair.demand())) {
      return;
    }
    revise(Place{{fresh.src, pair.dst}, slot}, pair.demand());
  });
}

void DemandBook::set_guess(TorPair pair, Guess guess, auto&& revise) {
  Row& row = rows_[pair.src];
  unsigned slot = row.slot_of(pair.dst);
  if (slot == kNoSlot) {
    if (guess.circuits == 0 || row.full()) return;
    slot = row.add(pair.dst);
  }
  assign(row.guessed, slot, guess.circuits > 0);
  row.guesses[slot] = guess;
  revise(Place{pair, slot}, row.slots[slot].demand());
}

void DemandBook::review(TorId src, auto&& revise) {
  const Row& row = rows_[src];
  sums_[sender(src)].heaviest_unwanted = Rate();
  for_each_lane(row.used,
                [&](unsigned slot) { revise(Place{{src, row.dst(slot)}, slot}, row.slots[slot].demand()); });
}

inline void DemandBook::store_at_receiver(const ReceiverChange& change) {
  Sums& sums = sums_[receiver(change.pair.dst)];
  sums.unserved += change.unserved;
  sums.unplanned += change.unplanned;
  sums.wanted += change.wanted;
  changed_[receiver(change.pair.dst)] = 1;
  if (change.unparked) unpark(change.pair);
}

inline DemandBook::ReceiverChange DemandBook::store_at_sender(Place place, const PairState& after) {
  if (!place.has_demand()) return {place.pair};
  const PairState before = state(place);
  const Rate unplanned_before = before.demand.beyond(link_, before.circuits);
  const Rate unplanned = after.demand.beyond(link_, after.circuits);
  ReceiverChange change{
      .pair = place.pair,
      .wanted = static_cast<std::int16_t>(after.wanted - before.wanted),
      .unserved = after.demand.beyond(link_, after.lit) - before.demand.beyond(link_, before.lit),
      .unplanned = unplanned - unplanned_before};
  Totals& totals = totals_[shards_.of(place.pair.src)];
  totals.wanted += change.wanted;
  totals.falls += after.demand.mean() < before.demand.mean() ? before.wanted : 0;
  totals.unserved += change.unserved;
  totals.unplanned += change.unplanned;
  totals.detoured += std::max(unplanned, direct_) - std::max(unplanned_before, direct_);
  Sums& sums = sums_[sender(place.pair.src)];
  sums.unserved += change.unserved;
  sums.unplanned += change.unplanned;
  sums.wanted += change.wanted;
  changed_[sender(place.pair.src)] = 1;
  note_unwanted(place.pair.src, after);

  Row& row = rows_[place.pair.src];
  Slot& slot = row.slots[place.slot];
  change.unparked = holds(row.parked, place.slot) && unmet(after) != slot.parked_worth;
  if (change.unparked) row.parked &= ~only(place.slot);
  slot = {after.demand.rate, static_cast<std::uint8_t>(after.demand.share),
          static_cast<std::uint8_t>(after.wanted), slot.parked_worth};
  if (after.demand.rate == Rate() && after.guess.circuits == 0) {
    row.status[place.slot] = {};
    row.dst(place.slot) = kNoTor;
    row.used &= ~only(place.slot);
  } else {
    row.status[place.slot] = {
        {static_cast<std::uint8_t>(after.circuits), static_cast<std::uint8_t>(after.lit)}, after.since};
  }
  return change;
}

}  // namespace heliostat::planning
