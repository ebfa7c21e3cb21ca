// Finds out whether the fabric can do without a switch that is about to restart.
#pragma once

#include "control/planner/claims/drained_ports.h"
#include "control/planner/planner.h"

namespace heliostat::planning {

// It looks at every sender in turn, over and over, and moves nothing. A circuit is judged as a drain would
// judge it, and its pair's traffic must also fit beside that of the switch's other circuits. A static or
// rotor spine has no circuits, so there all of the sender's traffic must fit.
class RestartRoom {
 public:
  // The arguments outlive this.
  RestartRoom(Board& board, Ledger& ledger, Staging& staging, DrainedPorts& drained,
              const CircuitFaults& faults)
      : board_(board), ledger_(ledger), staging_(staging), drained_(drained), faults_(faults) {}

  void set(Time now, std::optional<SpineId> spine);
  // Call when a part closes, as the passes so far may have counted on it.
  void forget();
  [[nodiscard]] std::optional<SpineId> spine() const { return spine_; }
  [[nodiscard]] Time asked_at() const { return spine_ ? counting_.asked_at : kNever; }
  void advance(Effort& effort) {
    if (spine_) look(effort);
  }
  [[nodiscard]] const Sparing& found() const { return found_; }

 private:
  void look(Effort& effort);
  bool can_spare(Effort& effort, TorId src);
  [[nodiscard]] std::optional<CrossConnect> live_circuit(TorId src) const;
  bool passes_trial();

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  DrainedPorts& drained_;
  const CircuitFaults& faults_;
  std::optional<SpineId> spine_;
  Sparing found_;
  Sparing counting_;              // In this pass over the senders.
  std::vector<TorPair> crowded_;  // Likewise.
  std::size_t next_ = 0;
  Time next_pass_;
  bool clear_before_ = false;  // The last pass found nothing either.
  bool tried_ = false;
};

}  // namespace heliostat::planning
