// The room that pairs leave on their circuits, as other pairs' traffic takes it.
#pragma once

#include <span>
#include <vector>

#include "control/planner/terms/terms.h"

namespace heliostat::planning {

// Call add() for each pair that has circuits, in order of its sender, and then index(). Each later call takes
// up to `most` from what the calls before have left, and returns how much that is.
class SpareCircuits {
 public:
  explicit SpareCircuits(std::size_t tors) : sides_(2 * tors), first_hops_(tors) {}

  void add(TorPair pair, Rate room);
  void index();

  [[nodiscard]] Rate left_at(Side side) const { return sides_[side].left; }
  // What other pairs have taken of the room on its circuits.
  [[nodiscard]] Rate taken_from(TorPair pair) const;
  // Over the ToRs that have a circuit from the sender, and one to the receiver.
  Rate take_two_hops(TorPair pair, Rate most);
  // Over any two circuits. Only its relay's sum is charged with the second, so named pairs should come first.
  Rate take_two_hops_to_all(TorId src, Rate most);
  // The share of the other ToRs that those lead to.
  [[nodiscard]] std::int64_t reach_percent(TorId src);
  // Over the side's own circuits. `beyond` is what each of their far ends can pass on, or bring in.
  Rate take_one_hop(Side side, Rate most, IdVector<TorId, Rate>& beyond);
  [[nodiscard]] std::int64_t work() const { return work_; }

 private:
  struct Link {
    TorPair pair;
    Rate room;
    Rate first_room = room;
  };
  struct Links {
    std::uint32_t first = 0;  // In `by_side_`.
    std::uint32_t count = 0;
    Rate left;
  };
  struct Way {
    Link* link = nullptr;
    Link* second = nullptr;
    Rate* beyond = nullptr;
    Rate room;
  };

  std::span<Link* const> links_at(Side side);
  [[nodiscard]] Rate room_of(const Link& link) const {
    return std::min(link.room, left_at(sender(link.pair.src)));
  }
  Rate share_among_ways(Rate most);

  std::vector<Link> links_;
  std::vector<Link*> by_side_;
  IdVector<Side, Links> sides_;
  IdVector<TorId, Link*> first_hops_;  // By relay. An entry of another sender means nothing.
  std::vector<Way> ways_;              // Of the call in hand.
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
