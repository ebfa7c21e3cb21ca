#pragma once

#include "control/planner/baselines/rounds.h"
#include "control/planner/demand/need_queue.h"

namespace heliostat::planning {

// Each round keeps the circuits that are still wanted, and gives each waiting pair, heaviest first, the first
// spine on which neither port holds such a circuit. It has no chains, evidence or staging. Rows that miss
// the start of their round are planned for as they come.
class Greedy final : public RoundStrategy {
 public:
  explicit Greedy(Board& board)
      : RoundStrategy(board.fabric(), board.fabric().control.report_period), board_(board) {}

  bool draft(Effort& effort) override;

 private:
  void first_fit(Effort& effort);

  Board& board_;
  NeedQueue needs_;
};

}  // namespace heliostat::planning
