// Empties the demand-aware ports that an operator has drained.
#pragma once

#include <vector>

#include "control/planner/room/staging.h"
#include "control/planner/terms/effort.h"
#include "fabric/drain.h"

namespace heliostat::planning {

// The policy sees a circuit on a drained port as missing, and so builds its pair another. The old one goes
// once that is lit, or once its traffic fits on the other spines. Unlike a target, it has no deadline.
// Nothing can be built there again, so no circuit goes on one look, or for a fault that may soon pass.
class DrainedPorts {
 public:
  // The arguments outlive this.
  DrainedPorts(Board& board, Ledger& ledger, Staging& staging, PeakRows& peaks, const CircuitFaults& faults)
      : board_(board), ledger_(ledger), staging_(staging), peaks_(peaks), faults_(faults) {}

  // The ports of `restarting` are closed like those of `drains`, but keep their circuits. `asked_at` is of
  // the drains that are new.
  void set(Time now, Time asked_at, const DrainSet& drains, std::optional<SpineId> restarting);
  // For a new judge.
  void take_over(const DrainedPorts& planners);
  // Whether the circuit's pair has others enough, or its traffic fits on the other spines.
  bool is_spare(Effort& effort, CrossConnect circuit) {
    Leaving supposed{circuit, effort.now};
    return is_spare(effort, supposed);
  }
  void advance(Effort& effort) {
    if (!leaving_.empty()) remove_circuits(effort);
  }
  void look_again() { next_pass_ = kLongAgo; }
  [[nodiscard]] bool is_in_pass() const { return waits() && next_ > 0; }
  [[nodiscard]] bool waits() const { return !leaving_.empty(); }
  // When the oldest of the drains that wait was asked for, or kNever.
  [[nodiscard]] Time oldest_wait() const { return waits() ? oldest_wait_ : kNever; }
  void list(std::vector<HeldChange>& held) const;

 private:
  struct Leaving {
    CrossConnect circuit;
    Time since;
    Time asked_at = kLongAgo;
    Wait wait = Wait::kTurn;
    Time spare_since = kNever;  // By every look since.
    Time lights_by = kNever;    // If it has been dark since the drain began.
  };

  void remove_circuits(Effort& effort);
  void find_oldest_wait();
  bool is_counted_on(Time now, CrossConnect circuit);
  bool remove(Effort& effort, Leaving& leaving);
  bool may_go(Effort& effort, Leaving& leaving);
  bool is_spare(Effort& effort, Leaving& leaving);

  [[nodiscard]] Role role() { return staging_.permits().role(); }

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  PeakRows& peaks_;
  const CircuitFaults& faults_;
  std::vector<Leaving> leaving_;
  std::size_t next_ = 0;  // In this pass over them.
  Time next_pass_;
  Time oldest_wait_ = kNever;
};

}  // namespace heliostat::planning
