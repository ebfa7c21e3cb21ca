// Finds a circuit to give up for two others.
#pragma once

#include "control/planner/chain_search.h"

namespace heliostat::planning {

// A pair with a port to spare at one end may wait because its other end is full. If two such pairs wait at
// the two ends of one circuit, dropping that circuit serves both. Each pair that is looked at leaves a bid
// at its full end, and the second of the two finds the bid of the first.
class TradeSearch {
 public:
  TradeSearch(Board& board, ChainSearch& chains);

  // `roomy` is the end of the pair that has a port to spare. Leaves the board as it was.
  std::optional<Proposal> find(Time now, End roomy, Need need);

 private:
  struct Trade {
    Wire dropped;
    TorPair second;
    Worth second_worth = 0;
    Worth budget = 0;  // For placing the two.
    Worth gain = 0;    // What should be left of it.
  };

  [[nodiscard]] bool stands(End end) const;
  [[nodiscard]] Worth likely_cost(End roomy, Lane lane) const;
  [[nodiscard]] Trade best_trade(End full, Waiter bid) const;
  std::optional<Proposal> place_both(Time now, TorPair first, const Trade& trade);

  Board& board_;
  ChainSearch& chains_;
  IdVector<End, Waiter> bids_;  // The best at each end. Checked when used, as they are never withdrawn.
};

}  // namespace heliostat::planning
