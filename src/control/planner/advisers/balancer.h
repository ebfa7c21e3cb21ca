// Shares the ports of an overfull side so that no pair is left with much more than the others.
#pragma once

#include "control/planner/advisers/cycle_search.h"
#include "control/planner/room/staging.h"

namespace heliostat::planning {

// The auction values all traffic alike, so among full circuits the first to come keep their ports. But what
// one pair has left over takes the same few static routes, and overflows those long before the same amount
// from several pairs would. This swaps a circuit for one that carries about as much, if the pair that loses
// is left with no more than the one that gains. So neither this nor the auction has a reason to undo the
// swap.
//
// A pair that is shut out at both ends would cost two circuits. Under steady demand it gets one all the same,
// in a cycle of such swaps that loses none, or else alone if that leaves less traffic beyond the ToRs' other
// paths. See journal/sharing-scarce-ports.md.
class Balancer {
 public:
  // The arguments outlive this.
  Balancer(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging) {}

  [[nodiscard]] Time due() const;
  // Does a small part of a pass over the overfull sides.
  void step(Effort& effort);
  // Call when demand has become steady.
  void look_again(Effort& effort);

 private:
  struct Swap {
    CrossConnect circuit;
    Worth worth = 0;  // Zero if there is no swap.
    Rate harm;
  };

  void find_swap(Need need, Swap& best, Effort& effort) const;
  Move find_cycle(Need need, Effort& effort);
  [[nodiscard]] Move find_one_for_two(Need need, Effort& effort) const;
  bool make(const Move& move, Need need, Effort& effort);
  bool relieve(Side side, Effort& effort);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  CycleSearch cycles_{board_, ledger_};
  std::vector<Side> pass_;                             // The sides that it has yet to visit.
  WorkList<Side> shut_out_{2 * board_.fabric().tors};  // Those that wait for demand to become steady.
  std::int64_t pass_work_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace heliostat::planning
