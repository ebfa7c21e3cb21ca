#pragma once

#include "control/controller/live/switch_links.h"

namespace heliostat {

// The moves that one switch had been given when a request had made its last.
//
// With planning paused the switch comes to rest, and they are over when it has made them all. While planning
// goes on, a slow device may never be without a port that moves. They are then over once each port has been
// seen rid of its earlier circuit, which need not be at one moment. Whoever wants light looks for that
// itself.
class AwaitedMoves {
 public:
  AwaitedMoves(const CommittedState& state, SpineId spine)
      : spine_(spine), epoch_(state.spine(spine).last.epoch) {}

  [[nodiscard]] Epoch epoch() const { return epoch_; }

  // Call it in every turn. `matters` says which senders the request may have changed.
  bool are_over(const CommittedState& state, const SwitchLinks& switches, const auto& matters) {
    if (switches.finished(spine_, epoch_)) return true;
    const std::vector<TorId>* now = switches.uncleared(spine_, epoch_);
    if (now == nullptr || state.facts().paused) return false;
    if (!uncleared_) uncleared_ = *now;
    std::erase_if(*uncleared_,
                  [&](TorId src) { return !matters(src) || !std::ranges::binary_search(*now, src); });
    return uncleared_->empty();
  }

 private:
  SpineId spine_;
  Epoch epoch_;
  std::optional<std::vector<TorId>> uncleared_;  // In every status since the switch took that epoch.
};

}  // namespace heliostat
