// What the traffic without circuits puts on the rotor links from relays to the busiest receivers.
#pragma once

#include <map>
#include <span>

#include "control/planner/paths/static_loads.h"

namespace heliostat::planning {

// A slot takes transit first, then what is for its own end, and last first hops. A sender's bytes take the
// next slots that lead on to their receiver, whatever others send there, and a relay drops what its own link
// cannot take. So each sender's transit moves the others' bytes, and the loads are found in rounds.
class RotorLoads {
 public:
  // Other receivers and further rounds are given up as the fabric grows. Its pairs have so many relays that
  // they move each other's bytes little.
  static constexpr std::size_t kTorsJudgedInFull = 256;

  struct Assumptions {
    std::int64_t full_percent =
        100;  // Beyond this, the links into a receiver of several senders count as overfull.
    // What a turn's slots do not take leaves by static spines, and so competes for no later slot. One queue
    // may then have a whole slot that it would otherwise share.
    bool rest_leaves = false;
    // A move that gains nothing is in no hurry, and is not undone if a relay drops. So it is worth following
    // up to hundreds of other pairs, whose transit crowds this one's bytes.
    bool follows_more = false;
  };

  // `offers` are of all pairs, and `spread` is what else comes to each ToR. The heaviest are followed, first
  // those with the receiver of `pair`. The rest are taken to load their receivers' links alike.
  RotorLoads(const PairPaths& paths, TorPair pair, std::vector<StaticLoads::Offer> offers, Rate spread,
             Assumptions assumed);

  // Below this part of its rotors, a receiver's relays need not be looked at.
  static std::int64_t worst_skew(std::size_t tors);

  [[nodiscard]] bool any_overfull() const;
  // Whether a relay that the pair uses is.
  [[nodiscard]] bool overfull_for_pair() const;
  // Adds the pairs that are followed, and whose receiver has such a link.
  void list_overfull(std::vector<TorPair>& pairs) const;
  // Whether an overfull link has over a trace more than it had.
  [[nodiscard]] bool is_worse_than(const RotorLoads& before) const;
  [[nodiscard]] std::int64_t slots_followed() const { return slots_followed_; }

 private:
  // Amounts are sums over a cycle's turns, so a slot holds the rate of a rotor link.
  struct Receiver {
    IdVector<TorId, std::int64_t> onward;  // These three are by relay.
    IdVector<TorId, Rate> transit;         // Of the pairs that are followed, by the last round.
    IdVector<TorId, Rate> arriving;        // By this one.
    std::int64_t slots = 0;
    std::int64_t senders = 0;  // That are followed.
    Rate even;                 // On each slot, of other transit.
  };
  struct Queue {
    TorPair pair;
    Rate rate;
    Receiver* receiver = nullptr;
    Rate direct;   // Of each of its own slots.
    Rate backlog;  // Below zero while bytes would wait for those.
  };
  struct Slot {
    TorId peer;
    Rate free;
    std::int64_t rivals =
        0;       // Queues of spread traffic. They are offered shares too, but take next to nothing.
    Rate share;  // For each queue that can use it.
  };

  // One sender's slots, as they stand in every round.
  struct Cycle {
    // A slot to a receiver that is followed has its room anew in each round.
    std::vector<Slot> slots;
    std::vector<std::size_t> turn_ends;
  };

  void choose(std::vector<StaticLoads::Offer> offers);
  Cycle cycle_of(TorId src);
  void follow(std::span<Queue> of_sender, const Cycle& cycle);
  void share(std::span<Queue> of_sender, bool counts);
  bool end_round(std::int64_t round);
  [[nodiscard]] bool counts_rivals() const { return spread_ > Rate() && paths_.tors() <= kTorsJudgedInFull; }
  IdVector<TorId, std::int64_t> unlinked_rivals(TorId src);
  [[nodiscard]] Rate room_in_slot(TorId src, TorId peer) const;
  [[nodiscard]] Rate load(const Receiver& receiver, TorId relay) const;
  [[nodiscard]] bool overfull(const Receiver& receiver, TorId relay) const;

  const PairPaths& paths_;
  TorPair pair_;
  Assumptions assumed_;
  Rate spread_;                  // Of one sender for one receiver.
  IdVector<TorId, Rate> light_;  // By receiver, of the pairs that are not followed.
  std::map<TorId, Receiver> receivers_;
  IdVector<TorId, const Receiver*> followed_;  // Null for the other ToRs.
  std::vector<Queue> queues_;                  // Grouped by sender.
  std::vector<Slot> turn_;                     // The one that is being shared.
  std::vector<const Receiver*> filled_;        // Those whose links from that sender have no room.
  IdVector<TorId, bool> used_;                 // By the pair, as a relay.
  std::int64_t slots_followed_ = 0;
};

}  // namespace heliostat::planning
