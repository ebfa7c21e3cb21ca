// Finds the cheapest way to give a pair one more circuit.
#pragma once

#include <optional>

#include "control/planner/board/ledger.h"

namespace heliostat::planning {

struct Proposal {
  Move move;
  Worth cost = 0;  // The worth evicted, plus a charge for each circuit that is shifted to another spine.
};

// A new circuit takes one spine at both ends. It evicts what is there, or shifts the circuit at one side to
// another spine, where the same choice comes up again. The search is depth first, with the depth raised step
// by step, so short chains are found first. It leaves the board as it was.
class ChainSearch {
 public:
  // The arguments outlive this.
  ChainSearch(Board& board, const Ledger& ledger)
      : board_(board), ledger_(ledger), ports_(board.ports_for_trial()) {}

  // The best proposal found that costs less than `budget`.
  std::optional<Proposal> place(Time now, TorPair pair, Worth budget);

  // The same, of proposals that shift only circuits of the stage in hand.
  std::optional<Proposal> place_among_drafts(Time now, TorPair pair, Worth budget);

  std::int64_t take_steps() { return std::exchange(steps_, 0); }

 private:
  struct Reach {
    int shifts = 0;
    int paid_shifts = 0;
  };

  [[nodiscard]] int paid_shifts_for(TorPair pair) const;
  std::optional<Proposal> search(Time now, TorPair pair, Worth budget, int paid_shifts);
  [[nodiscard]] bool touches_drafts(TorPair pair) const;
  void extend(TorPair pair, Worth spent, Reach reach);
  void try_shifts(Side staying, Side shifting, Worth spent, Reach reach);

  const Board& board_;
  const Ledger& ledger_;
  PortTable& ports_;

  Time now_;
  bool for_guess_ = false;
  Move path_;
  Proposal best_;
  bool cut_short_ = false;
  std::int64_t steps_ = 0;
  std::int64_t step_limit_ = 0;
};

}  // namespace heliostat::planning
