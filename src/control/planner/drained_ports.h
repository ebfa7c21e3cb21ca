// Empties the demand-aware ports that an operator has drained.
#pragma once

#include <vector>

#include "control/planner/effort.h"
#include "control/planner/staging.h"
#include "fabric/drain.h"

namespace heliostat::planning {

// The policy sees a circuit on a drained port as missing, and so builds its pair another. The old one goes
// once that is lit, or once its traffic fits on the other spines. Unlike a target, it has no deadline.
// Nothing can be built there again, so no circuit goes on one look, or for a fault that may soon pass.
class DrainedPorts {
 public:
  // The arguments outlive this.
  DrainedPorts(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging), unreached_(board.spines()) {}

  // The ports of `restarting` are closed like those of `drains`, but keep their circuits.
  void set(Time now, const DrainSet& drains, std::optional<SpineId> restarting);
  // Whether the circuit's pair has others enough, or its traffic fits on the other spines.
  bool is_spare(Effort& effort, CrossConnect circuit) {
    Leaving supposed{circuit, effort.now};
    return is_spare(effort, supposed);
  }
  void set_unreached(Spine spine, std::vector<TorId> tors) { unreached_[spine] = std::move(tors); }
  // Those of the spines on which neither ToR is unreached.
  [[nodiscard]] SpineSet reaching(TorPair pair, SpineSet spines) const;
  void advance(Effort& effort) {
    if (!leaving_.empty()) remove_circuits(effort);
  }
  [[nodiscard]] bool waits() const { return !leaving_.empty(); }
  void list(std::vector<HeldChange>& held) const;

 private:
  struct Leaving {
    CrossConnect circuit;
    Time since;
    Wait wait = Wait::kTurn;
    Time broken_since = kNever;
    Time spare_since = kNever;  // These two by every look since.
    Time stale_at = kLongAgo;   // When its sender last was.
    Time lights_by = kNever;    // If it has been dark since the drain began.
  };

  void remove_circuits(Effort& effort);
  bool is_counted_on(Time now, CrossConnect circuit);
  bool may_go(Effort& effort, Leaving& leaving);
  [[nodiscard]] bool is_broken(CrossConnect circuit) const;
  bool is_spare(Effort& effort, Leaving& leaving);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  std::vector<std::vector<TorId>> unreached_;  // By spine.
  std::vector<Leaving> leaving_;
  std::size_t next_ = 0;  // In this pass over them.
  Time next_pass_;
};

}  // namespace heliostat::planning
