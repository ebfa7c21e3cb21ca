// What steady traffic finds no room for, on all the paths of one wiring.
#pragma once

#include "control/planner/paths/packet_paths.h"
#include "control/planner/paths/pair_paths.h"
#include "control/planner/paths/spare_circuits.h"
#include "fabric/demand.h"

namespace heliostat::planning {

// What a pair's circuits leave over takes the rotors, then the static spines, then the packet network, and
// last the room on other pairs' circuits. A sender keeps what none of them takes. What is too much for a link
// further on is lost at once. This takes one pass where a rehearsal's link model iterates, so that is the
// better judge near the limit. See journal/room-beside-relays.md.
//
// Call add() for each sender in turn, and then place().
class Shortfall {
 public:
  // The defaults give the best guess. Others make sure that what fits here also fits in the fabric.
  struct Margins {
    std::int64_t traffic_percent = 100;  // Of that which has no circuit.
    std::int64_t spare_percent = 100;    // Of the room on circuits.
    std::int64_t static_percent = 100;   // Of the static links, which are loaded unevenly.
    std::int64_t even_percent = 100;     // Of the rotors, for evenly spread traffic.
  };

  // The references outlive this, and `paths` allows for drains.
  Shortfall(const Fabric& fabric, PairPaths& paths, Margins margins);

  // `peers` has the receiver of each of the sender's circuits that carry traffic.
  void add(TorId src, const auto& row, std::span<const TorId> peers) {
    for (const TorId dst : peers) unused_[dst] += fabric_.circuit_rate(src, dst);
    named_[src] = std::ssize(row.pairs);
    add_overflow({src, kAllTors}, row.remainder);
    for (const auto& pair : row.pairs) add_pair({src, pair.dst}, pair.demand());
    add_spare(src, peers);
  }
  void place();

  // How fast the ToR's buffer fills. Below zero, it empties.
  [[nodiscard]] Rate filling(TorId src) const { return filling_[src]; }
  [[nodiscard]] Rate lost_toward(TorId dst) const { return too_much_for_[dst] + lost_on_way_[dst]; }
  [[nodiscard]] bool is_short(Side side) const {
    return (sends(side) ? filling(tor_of(side)) : lost_toward(tor_of(side))) > Rate();
  }
  [[nodiscard]] Rate total() const { return total_; }
  // Whether some traffic goes on over rotors after a first hop over a circuit.
  [[nodiscard]] bool relays_on_rotors() const { return relays_on_rotors_; }
  // On the side's circuits, beside all that they relay.
  [[nodiscard]] Rate spare_at(Side side) const { return spare_.left_at(side); }
  // The traffic of other pairs on the pair's circuits.
  [[nodiscard]] Rate relayed_by(TorPair pair) const { return spare_.taken_from(pair); }
  // In the planner's units, without that of `paths`.
  [[nodiscard]] std::int64_t work() const { return work_ + spare_.work(); }

 private:
  using ByTor = IdVector<TorId, Rate>;
  struct Overflow {
    TorPair pair;  // Its receiver may be kAllTors.
    Rate unsent;
    Rate sent;    // On the always-on paths, but for `direct`.
    Rate direct;  // On its own rotor slots, where it stays.
  };
  struct Carried {
    TorId src;
    TorId dst;
    Rate rate;
  };

  void add_pair(TorPair pair, Demand demand);
  void add_overflow(TorPair pair, Rate rate);
  void add_spare(TorId src, std::span<const TorId> peers);
  void take_own_slots(ByTor& room, ByTor& received, Rate& spread);
  void carry(SpineKind kind);
  [[nodiscard]] Rate room_at(SpineKind kind, TorId tor) const;
  [[nodiscard]] Rate most_of(SpineKind kind, const Overflow& overflow);
  void keep_crowded(std::vector<Carried>& carried, Rate spread_to_each) const;
  // Both are by receiver.
  [[nodiscard]] ByTor lost_at_relays(std::vector<Carried>& carried, Rate spread_to_each);
  [[nodiscard]] ByTor lost_on_static_links(std::vector<Carried> carried, Rate spread);
  void relay_over_two_circuits();
  [[nodiscard]] Rate movable(const Overflow& overflow) const;
  void relay_spread();
  void relay_with_rotors();

  const Fabric& fabric_;
  PairPaths& paths_;
  PacketPaths whole_;
  Margins margins_;
  SpareCircuits spare_;
  std::vector<Overflow> overflows_;  // Grouped by sender.
  ByTor unused_;                     // By receiver, of the circuits of the sender that is being added.
  ByTor rotors_out_;                 // These two are what a ToR's rotors can add to a circuit's hop.
  ByTor rotors_in_;
  IdVector<TorId, std::int64_t> named_;  // Pairs, by sender.
  ByTor unsent_;
  ByTor filling_;
  ByTor too_much_for_;  // Each receiver's links.
  ByTor lost_on_way_;   // What else is lost on the way there.
  Rate total_;
  bool relays_on_rotors_ = false;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
