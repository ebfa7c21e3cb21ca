// Whether the traffic fits on what an operator leaves, if the other circuits relay.
#pragma once

#include <map>
#include <memory>

#include "control/planner/board/board.h"
#include "control/planner/paths/shortfall.h"

namespace heliostat::planning {

// An estimate reads the whole fabric, so it serves many questions. For that, it counts on no circuit that may
// go before the next one: none that is dark, drained or on a switch that restarts, and none that was lately
// asked about. The answer about any other is no, until an estimate has left that out too.
class RelayRoom {
 public:
  // The arguments outlive this, and allow for drains.
  RelayRoom(const Board& board, const IdVector<TorId, Row>& rows, PairPaths& paths)
      : board_(board), rows_(rows), paths_(paths) {}

  // Whether all traffic at the pair's two sides fits without the circuit.
  bool fits_without(CrossConnect circuit, TorPair pair);
  // Whether all traffic that could cross the circuit fits without it.
  bool can_spare(CrossConnect circuit) {
    return fits_without(circuit, circuit.pair()) && !serves_short_side(circuit);
  }
  // The same, and for every other circuit that is to go. Routes that shift can tip a side that is full, so
  // it is better to take none than only some.
  bool can_spare_with_others(CrossConnect circuit) { return can_spare(circuit) && all_spare_; }
  // Whether all that the ToR sends fits.
  bool fits(TorId src);
  // Whether all of the fabric's traffic fits, and leaves this sender room to relay more.
  bool carries(TorId src);
  // Call before an operator's move is made, as the last estimate may have counted on what it displaces.
  void note(std::span<const CrossConnect> move);
  void forget() { estimate_.reset(); }
  std::int64_t take_work() { return std::exchange(work_, 0); }

 private:
  // Null if there is none, and it is too early for another.
  const Shortfall* estimate();
  [[nodiscard]] bool serves_short_side(CrossConnect circuit) const;
  [[nodiscard]] bool spares_all() const;
  [[nodiscard]] SpineSet staying(TorId src) const;

  const Board& board_;
  const IdVector<TorId, Row>& rows_;
  PairPaths& paths_;
  std::map<CrossConnect, Time> asked_at_;
  std::unique_ptr<Shortfall> estimate_;
  IdVector<TorId, SpineSet> counted_on_;  // By the estimate, for each sender.
  bool all_spare_ = false;
  Time renew_at_ = kLongAgo;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
