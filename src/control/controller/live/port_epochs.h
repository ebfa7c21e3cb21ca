#pragma once

#include <algorithm>
#include <span>

#include "control/controller/state/committed_state.h"

namespace heliostat {

// When each port of one spine last changed, as far as one leader has seen. A switch that has applied that
// epoch speaks of the circuit which the port has in the committed wiring, however far behind it is otherwise.
class PortEpochs {
 public:
  // Call right after the state has applied the changes.
  void committed(std::size_t tors, const SpineState& spine, std::span<const Change> changes, bool blackout) {
    if (senders_.size() == 0) senders_ = receivers_ = IdVector<TorId, Epoch>(tors, Epoch());
    if (std::exchange(last_, spine.last.epoch) != spine.previous) all_ = spine.previous;
    if (blackout) all_ = last_;
    for (const Change& change : changes) {
      senders_[change.src] = last_;
      if (change.dst != kNoTor) receivers_[change.dst] = last_;
    }
  }

  // Neither of the circuit's ports has changed since this.
  [[nodiscard]] Epoch of(const SpineState& spine, const Circuit& circuit) const {
    if (!has_seen_last(spine)) return spine.last.epoch;
    return std::max({all_, senders_[circuit.src], receivers_[circuit.dst]});
  }
  // Since this, only the ports that stages name have changed.
  [[nodiscard]] Epoch of_all(const SpineState& spine) const {
    return has_seen_last(spine) ? all_ : spine.last.epoch;
  }

 private:
  [[nodiscard]] bool has_seen_last(const SpineState& spine) const {
    return spine.last.epoch == last_ && senders_.size() > 0;
  }

  Epoch last_;
  Epoch all_;  // The last that may have changed any port.
  IdVector<TorId, Epoch> senders_;
  IdVector<TorId, Epoch> receivers_;
};

}  // namespace heliostat
