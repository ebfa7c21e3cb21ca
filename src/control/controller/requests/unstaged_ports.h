#pragma once

#include <span>
#include <vector>

#include "control/controller/state/committed_state.h"

namespace heliostat {

// The ports whose change in the target no stage has carried yet. The wiring alone cannot say, as planning may
// move a port again while the target is still open.
class UnstagedPorts {
 public:
  // The state outlives this.
  explicit UnstagedPorts(const CommittedState& state) : state_(state) {}

  // Call both right after the state has applied the change. The first returns has().
  bool add(const Change& change) {
    waiting_.resize(state_.fabric().spine_count() * state_.fabric().tors);
    return waiting_[index(change.spine, change.src)] = differs(change.spine, change.src);
  }
  void staged(std::span<const Change> changes) {
    if (waiting_.empty() || !state_.has_target()) return;
    for (const auto& [spine, src, dst] : changes) {
      const TorId wanted = state_.target_of(spine, src).value_or(kNoTor);
      if (wanted == dst || wanted == kNoTor) waiting_[index(spine, src)] = false;
    }
  }

  // Whether a change was added for the port, and no stage has carried it.
  [[nodiscard]] bool was_waiting(SpineId spine, TorId src) const {
    return !waiting_.empty() && waiting_[index(spine, src)];
  }
  // These two are of a port that has been added.
  [[nodiscard]] bool has(SpineId spine, TorId src) const {
    return waiting_[index(spine, src)] && differs(spine, src);
  }
  [[nodiscard]] bool would_remove(SpineId spine, TorId src) const {
    if (!has(spine, src)) return false;
    const Matching& matching = state_.wiring()[spine];
    const TorId wanted = state_.target_of(spine, src).value_or(kNoTor);
    return matching.dst_of(src) != kNoTor || (wanted != kNoTor && matching.src_of(wanted) != kNoTor);
  }

 private:
  [[nodiscard]] bool differs(SpineId spine, TorId src) const {
    const std::optional<TorId> wanted = state_.target_of(spine, src);
    return wanted && *wanted != state_.wiring()[spine].dst_of(src);
  }
  [[nodiscard]] std::size_t index(SpineId spine, TorId src) const {
    return (spine.value * state_.fabric().tors) + src.value;
  }

  const CommittedState& state_;
  std::vector<bool> waiting_;
};

}  // namespace heliostat
