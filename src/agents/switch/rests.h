#pragma once

#include "base/work_list.h"
#include "fabric/fabric.h"
#include "protocol/switch_control.h"

namespace heliostat {

// The circuits that a switch has been told to keep lit, but out of use. See SwitchRest for the rules, and
// spec/prepare.pml for the model.
class RestingCircuits {
 public:
  // Whenever a rest begins or ends, its sender is added to `to_step`, and both arguments outlive this.
  RestingCircuits(const ControlSettings& control, WorkList<TorId>& to_step)
      : control_(control), to_step_(to_step) {}

  // Its token must be the highest that the switch has heard.
  void take(Time now, const SwitchRest& rest);
  void leader_changed();
  void expire(Time now);
  [[nodiscard]] Time lapses_at() const { return lapses_at_; }

  [[nodiscard]] bool has(const Circuit& circuit) const {
    return std::ranges::binary_search(circuits_, circuit);
  }
  [[nodiscard]] const std::vector<Circuit>& circuits() const { return circuits_; }
  // Of the message that is in force, or 0.
  [[nodiscard]] std::uint64_t number() const { return lapses_at_ == kNever ? 0 : number_; }
  // Of the last message that lapsed while it rested anything, or 0.
  [[nodiscard]] std::uint64_t lapsed() const { return lapsed_; }

 private:
  void replace(std::vector<Circuit> circuits);

  const ControlSettings& control_;
  WorkList<TorId>& to_step_;
  std::vector<Circuit> circuits_;  // Sorted.
  std::uint64_t number_ = 0;
  std::uint64_t lapsed_ = 0;
  Time lapses_at_ = kNever;
};

}  // namespace heliostat
