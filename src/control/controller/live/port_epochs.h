#pragma once

#include <deque>
#include <span>

#include "control/controller/state/committed_state.h"

namespace heliostat {

// When each port of one spine last changed, as far as one leader has seen. A switch that has applied that
// epoch speaks of the circuit which the port has in the committed wiring, however far behind it is otherwise.
//
// Only operators' requests and faults ask, and most stages have been applied by then. So a stage waits in a
// list, and goes into the tables by port only if somebody asks before its switch has applied it.
class PortEpochs {
 public:
  // Call right after the state has applied the changes. The switch is known to have reached `applied`.
  void committed(std::size_t tors, const SpineState& spine, std::span<const Change> changes, bool blackout,
                 Epoch applied);

  // Neither of the circuit's ports has changed since this.
  [[nodiscard]] Epoch of(const SpineState& spine, const Circuit& circuit) const;
  // Since this, only the ports that stages name have changed.
  [[nodiscard]] Epoch of_all(const SpineState& spine) const {
    return has_seen_last(spine) ? all_ : spine.last.epoch;
  }

 private:
  struct ListedStage {
    Epoch epoch;
    std::vector<Change> changes;
  };

  [[nodiscard]] bool has_seen_last(const SpineState& spine) const {
    return spine.last.epoch == last_ && senders_.size() > 0;
  }
  void enter_listed() const;

  Epoch last_;
  Epoch all_;  // The last that may have changed any port.
  mutable std::deque<ListedStage> listed_;
  mutable std::size_t listed_changes_ = 0;
  mutable IdVector<TorId, Epoch> senders_;
  mutable IdVector<TorId, Epoch> receivers_;
};

}  // namespace heliostat
