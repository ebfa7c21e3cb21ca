// Finds a few circuits to give up for a few others that carry more.
#pragma once

#include "control/planner/board/ledger.h"

namespace heliostat::planning {

// Under a cabling a circuit also competes for fibres, so shifts and trades, which reason about ports, stop
// short of the best wiring. This gives a pair a circuit whatever that evicts, and offers what has come free
// to the pairs around it, heaviest first. It tries much for little gain, so it suits only steady demand. See
// journal/sharing-scarce-ports.md.
class ExchangeSearch {
 public:
  // The arguments outlive this.
  ExchangeSearch(Board& board, const Ledger& ledger)
      : board_(board), ledger_(ledger), ports_(board.ports_for_trial()) {}

  // The move that gains most, if any pays. Leaves the board as it was.
  std::optional<Move> find(Need need);
  std::int64_t take_steps() { return std::exchange(steps_, 0); }

 private:
  // No pair gains or loses twice, since a worth is that of its pair's next or last circuit only.
  struct Exchange {
    Move move;
    std::vector<TorPair> losers;
    std::vector<Need> bidders;
    Worth gained = 0;
    Worth lost = 0;
  };

  [[nodiscard]] bool gains(const Exchange& exchange, TorPair pair) const;
  bool take(Trial& trial, Exchange& exchange, Need need, Spine spine);

  const Board& board_;
  const Ledger& ledger_;
  PortTable& ports_;
  std::int64_t steps_ = 0;
};

}  // namespace heliostat::planning
