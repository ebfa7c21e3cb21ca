// Decides which circuits that carry nothing stay, and which are disconnected ahead of any need for their
// ports.
#pragma once

#include <deque>

#include "control/planner/board/ledger.h"

namespace heliostat::planning {

// An idle circuit saves a dark time if its pair returns. An empty port saves a new pair the commit and the
// release, which is far less. So a circuit whose pair is likely to return stays, and of the others only as
// many are disconnected as new needs are using ports. One that has yet to light is called off at once.
// None goes from a side that is short of room, where it serves as a filler.
class IdleCircuits {
 public:
  // The arguments outlive this.
  IdleCircuits(Board& board, const Ledger& ledger)
      : board_(board), returns_(ledger.returns()), bars_(ledger.bars()) {}

  void count_needs(Time now, std::int64_t needs);
  // Prices the circuits that the board has found idle. The ledger must have booked their senders.
  void take_idled(Effort& effort);
  void advance(Effort& effort);

 private:
  template <class T>
  using Queue = std::deque<std::pair<Time, T>>;

  // Idle circuits that may be disconnected after one same wait.
  struct Sweep {
    Queue<CrossConnect> circuits;
    Queue<std::int64_t> allowances;  // For so many, from the needs that began then.
  };

  [[nodiscard]] bool idle(CrossConnect circuit) const {
    return board_.ports().has(circuit) &&
           is_spare(board_.ports().cost_if_open(sender(circuit.src), circuit.spine));
  }
  bool allowed(Sweep& sweep, Time idle_since) const;
  void sweep(Sweep& sweep, Duration wait, std::size_t& most, Effort& effort);
  void expire(Queue<CrossConnect>& queue, Effort& effort);
  void age_emptied(Effort& effort);

  Board& board_;
  const Returns& returns_;
  const Bars& bars_;
  Sweep to_sweep_;
  Sweep from_bursts_;
  Time burst_until_ = kLongAgo;
  Queue<CrossConnect> kept_;
  Queue<Port> emptied_;
  Time next_sweep_ = kLongAgo;
};

}  // namespace heliostat::planning
