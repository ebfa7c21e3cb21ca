// Disconnects circuits that carry nothing, ahead of any need for their ports.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "planner/board.h"
#include "planner/effort.h"

namespace heliostat::planning {

// A circuit whose demand ends before it is lit is called off, unless that has happened to its pair lately:
// a pair that bursts again and again is best served by a circuit that stays. A lit circuit stays too, until
// it has been idle for `idle_release`, if that is set.
class IdleCircuits {
 public:
  explicit IdleCircuits(Board& board);

  // Whether any of the pair's circuits, which are on `lanes`, now carries nothing.
  void note(Time now, TorPair pair, LaneSet lanes, bool idle);
  void release(Effort& effort);

 private:
  using RecentPeers = std::array<TorId, 8>;  // Newest first.

  void call_off(TorPair pair, Effort& effort);
  void disconnect_idle(TorPair pair, LaneSet lanes, Effort& effort);

  Board& board_;
  Duration release_after_;
  std::vector<TorPair> abandoned_;
  IdVector<TorId, RecentPeers> called_off_;
  boost::unordered_flat_map<TorPair, Time> idle_since_;
  std::deque<std::pair<Time, TorPair>> idle_order_;
};

}  // namespace heliostat::planning
