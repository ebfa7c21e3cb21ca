// Empties the demand-aware ports that an operator has drained.
#pragma once

#include <vector>

#include "control/planner/effort.h"
#include "control/planner/staging.h"
#include "fabric/drain.h"

namespace heliostat::planning {

// The policy sees a circuit on a drained port as missing, and so builds its pair another. The old one goes
// once that is lit, or once its traffic fits on the other spines. Unlike a target, it has no deadline.
class DrainedPorts {
 public:
  // The arguments outlive this.
  DrainedPorts(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging) {}

  void set(Time now, const DrainSet& drains);
  void advance(Effort& effort) {
    if (!leaving_.empty()) remove_circuits(effort);
  }

 private:
  void remove_circuits(Effort& effort);
  bool may_go(Effort& effort, CrossConnect circuit);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  std::vector<CrossConnect> leaving_;
  std::size_t next_ = 0;  // In this pass over them.
  Time next_pass_;
};

}  // namespace heliostat::planning
