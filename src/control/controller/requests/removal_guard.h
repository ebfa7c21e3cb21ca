#pragma once

#include "control/controller/live/switch_links.h"
#include "control/controller/requests/unstaged_ports.h"

namespace heliostat {

// The planner may hold a step back for the sake of traffic, without limit. Such a step may remove a circuit
// only as long as it could still start: while the circuits that it counts on are lit. The verdict rests on
// the committed state and the switches alone, so every leader reaches the same.
class RemovalGuard {
 public:
  using Senders = std::vector<std::pair<SpineId, TorId>>;

  // The arguments outlive this.
  RemovalGuard(const CommittedState& state, const SwitchLinks& switches);

  // Call both right after the state has applied the changes.
  void joined_target(Time now, std::span<const Change> changes);
  void staged(std::span<const Change> changes) { unstaged_.staged(changes); }

  // The transmit ports whose change in the target the planner must not be given now. Sorted.
  const Senders& withheld(Time now);
  // A dark circuit that is a reason, as of the last call.
  [[nodiscard]] const std::optional<Circuit>& waits_for() const { return waits_for_; }

 private:
  [[nodiscard]] std::size_t index_of(const Change& change) const {
    return (change.spine.value * state_.fabric().tors) + change.src.value;
  }
  [[nodiscard]] bool is_dark(const Circuit& circuit) const;
  void track(Time overdue_at, const Change& change);
  void judge(Time now);
  void withhold(Time now, std::span<const Change> changes, std::span<const Circuit> dark);

  const CommittedState& state_;
  const SwitchLinks& switches_;
  UnstagedPorts unstaged_{state_};
  std::vector<Time> overdue_at_;  // By transmit port, for those that are unstaged.
  std::vector<TorId> wanted_;     // Likewise.
  Senders withheld_;
  std::optional<Circuit> waits_for_;
  Time due_ = kLongAgo;
};

}  // namespace heliostat
