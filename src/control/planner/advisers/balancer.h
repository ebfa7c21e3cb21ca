// Shares the ports of an overfull side so that no pair is left with much more than the others.
#pragma once

#include "control/planner/staging.h"

namespace heliostat::planning {

// The auction values all traffic alike, so among full circuits the first to come keep their ports. But what
// one pair has left over takes the same few static routes, and overflows those long before the same amount
// from several pairs would. This swaps a circuit for one that carries about as much, if the pair that loses
// is left with no more than the one that gains. So neither this nor the auction has a reason to undo the
// swap. See journal/sharing-scarce-ports.md.
class Balancer {
 public:
  // The arguments outlive this.
  Balancer(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging) {}

  [[nodiscard]] Time due() const;
  // Does a small part of a pass over the overfull sides.
  void step(Effort& effort);

 private:
  struct Swap {
    CrossConnect circuit;
    Worth worth = 0;  // Zero if there is no swap.
    Rate harm;
  };

  [[nodiscard]] Time proven_at(TorPair pair) const;
  void find_swap(Need need, Swap& best, Effort& effort) const;
  bool relieve(Side side, Effort& effort);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  std::vector<Side> pass_;  // The sides that it has yet to visit.
  std::int64_t pass_work_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace heliostat::planning
