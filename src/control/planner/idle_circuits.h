// Disconnects circuits that carry nothing, ahead of any need for their ports.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "control/planner/board.h"
#include "control/planner/effort.h"

namespace heliostat::planning {

// A circuit whose demand ends is given up: at once if it is not lit yet, and else with others at a later
// sweep. But if that has happened to its pair lately it stays, as the pair is one that comes back. It then
// stays until it has been idle for `idle_release`, if that is set.
class IdleCircuits {
 public:
  explicit IdleCircuits(Board& board);

  // Whether any of the pair's circuits, which are on `lanes`, now carries nothing.
  void note(Time now, TorPair pair, LaneSet lanes, bool idle);
  [[nodiscard]] bool cares(bool idle) const { return idle || release_after_ > 0s; }
  void release(Effort& effort);

 private:
  struct GivenUp {
    TorId peer = kNoTor;
    std::uint16_t tick = 0;  // Counts flight times, and wraps.
  };
  using RecentPeers = std::array<GivenUp, 16>;  // Newest first.

  void sweep(Effort& effort);
  void release_overdue(Effort& effort);
  void give_up(TorPair pair, LaneSet among, Effort& effort);
  void disconnect_idle(TorPair pair, LaneSet lanes, Effort& effort);
  [[nodiscard]] LaneSet idle_lanes(TorPair pair) const;

  Board& board_;
  Duration sweep_period_;
  Duration release_after_;
  std::vector<TorPair> abandoned_;
  std::deque<std::pair<Time, TorPair>> to_sweep_;
  Time next_sweep_ = kLongAgo;
  IdVector<TorId, RecentPeers> given_up_;
  boost::unordered_flat_map<TorPair, Time> idle_since_;
  std::deque<std::pair<Time, TorPair>> idle_order_;
};

}  // namespace heliostat::planning
