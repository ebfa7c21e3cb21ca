#pragma once

#include <map>

#include "faults/witness.h"

namespace heliostat::faults {

// Turns what a node's clock showed back into true time.
class TrueTimes : public Witness {
 public:
  struct Span {
    Time start;
    Time end;
  };

  void clock_set(Time now, Life life, const SkewedClock& clock) override {
    clocks_[life].emplace_back(now, clock);
  }

  // Narrowed by what rounding may have added. Times that a jump passed over are the instant of the jump.
  [[nodiscard]] Span of(Life life, Time start, Duration span) const {
    constexpr Duration kRounding = 2ns;
    return {of(life, start) + kRounding, of(life, start + span) - kRounding};
  }

 private:
  [[nodiscard]] Time of(Life life, Time shown) const {
    Time ceiling = kNever;
    for (const auto& [since, clock] : clocks_.at(life) | std::views::reverse) {
      if (shown >= clock.own_time(since)) return std::min(clock.true_time(shown), ceiling);
      ceiling = since;
    }
    return kLongAgo;
  }

  std::map<Life, std::vector<std::pair<Time, SkewedClock>>> clocks_;
};

// Calls `visit(frame)` for each use of a circuit in a host's message to a spine. A probe is a frame of a
// byte.
void for_each_circuit_use(const Fabric& fabric, NodeId to, const Frames& frames, auto&& visit) {
  if (to.role != Role::kSwitch) return;
  for (const CircuitFrame& frame : frames.traffic.circuit_frames) visit(frame);
  if (fabric.kind_of(SpineId(to.index)) != SpineKind::kDemandAware) return;
  for (const Probe& probe : frames.traffic.probes)
    visit(CircuitFrame{probe.from(), probe.route[probe.hop].to, probe.grant, Bytes(1), probe.sent_at});
}

}  // namespace heliostat::faults
