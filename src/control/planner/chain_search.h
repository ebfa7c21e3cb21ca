// Finds the cheapest way to give a pair one more circuit.
#pragma once

#include <optional>

#include "control/planner/board.h"

namespace heliostat::planning {

struct Proposal {
  Move move;
  Worth cost = 0;  // The worth evicted, plus a charge for each circuit that is shifted to another lane.
};

// A new circuit takes one lane at both ends. It evicts what is there, or shifts the circuit at one end to
// another lane, where the same choice comes up again. The search is depth first, with the depth raised step
// by step, so short chains are found first. It leaves the board as it was.
class ChainSearch {
 public:
  explicit ChainSearch(Board& board);

  // Sets the gain that a move needs, and the charge for a shift, to this percentage of their settings.
  void scale_margins(int percent);

  // The best proposal found that costs less than `budget`.
  std::optional<Proposal> place(Time now, TorPair pair, Worth budget);

  // The same, of proposals that shift only circuits of the stage in hand.
  std::optional<Proposal> place_among_drafts(Time now, TorPair pair, Worth budget);

  // The most that a move which adds `worth` may cost.
  [[nodiscard]] Worth budget(Worth worth) const { return (worth * budget_scale_) >> kScaleBits; }
  [[nodiscard]] Worth lit_shift_charge(Worth worth) const { return 1 + (worth * charge_percent_ / 100); }
  std::int64_t take_steps() { return std::exchange(steps_, 0); }

 private:
  static constexpr int kScaleBits = 12;

  struct Reach {
    int shifts = 0;
    int paid_shifts = 0;
  };

  [[nodiscard]] int paid_shifts_for(TorPair pair) const;
  std::optional<Proposal> search(Time now, TorPair pair, Worth budget, int paid_shifts);
  [[nodiscard]] bool touches_drafts(TorPair pair) const;
  void extend(TorPair pair, Worth spent, Reach reach);
  void try_shifts(End staying, End shifting, Worth spent, Reach reach);
  [[nodiscard]] Worth shift_charge(Wire wire, Worth worth) const;

  const Board& board_;
  PortTable& ports_;
  const PlannerSettings& settings_;
  int budget_scale_ = 0;
  int charge_percent_ = 0;

  Time now_;
  bool for_guess_ = false;
  Move path_;
  Proposal best_;
  bool cut_short_ = false;
  std::int64_t steps_ = 0;
  std::int64_t step_limit_ = 0;
};

}  // namespace heliostat::planning
