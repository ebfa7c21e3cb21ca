// Finds a circuit to give up for two others.
#pragma once

#include "control/planner/advisers/chain_search.h"

namespace heliostat::planning {

// A pair with a port to spare at one side may wait because its other side is full. If two such pairs wait at
// the two ends of one circuit, dropping that circuit serves both. Each pair that is looked at leaves a bid
// at its full side, and the second of the two finds the bid of the first.
class TradeSearch {
 public:
  TradeSearch(Board& board, const Ledger& ledger, ChainSearch& chains);

  // `roomy` is the side of the pair that has a port to spare. Leaves the board as it was.
  std::optional<Proposal> find(Time now, Side roomy, Need need);

 private:
  struct Trade {
    CrossConnect dropped;
    TorPair second;
    Worth second_worth = 0;
    Worth budget = 0;  // For placing the two.
    Worth gain = 0;    // What should be left of it.
  };

  // A duplex link frees both sides of a ToR, so they share one bid.
  [[nodiscard]] Side bidder(Side side) const { return board_.ports().duplex() ? sender(tor_of(side)) : side; }
  [[nodiscard]] bool stands(Side side) const;
  [[nodiscard]] Worth likely_cost(Side roomy, Spine spine) const;
  [[nodiscard]] Trade best_trade(Side full, Waiter bid) const;
  [[nodiscard]] std::optional<Proposal> find_on_one_spine(Side roomy, Side full, Need need) const;
  [[nodiscard]] bool fits_after_first(const Move& move) const;
  std::optional<Proposal> place_both(Time now, TorPair first, const Trade& trade);

  Board& board_;
  const Ledger& ledger_;
  ChainSearch& chains_;
  IdVector<Side, Waiter> bids_;  // The best at each side. Checked when used, as they are never withdrawn.
};

}  // namespace heliostat::planning
