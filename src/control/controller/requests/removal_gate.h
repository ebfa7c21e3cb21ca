#pragma once

#include <deque>

#include "control/controller/live/switch_links.h"

namespace heliostat {

// A wait that lasts this long is shown as a trouble, and may be forced.
inline constexpr Duration kBlockedAfter = 1s;

// Keeps the rule that a step removes a circuit only while the circuits of the steps before it are lit.
// Nor does a circuit with a small MTU, or with no IPv6, replace a better one of its pair.
//
// It is asked twice: before a step starts, and from then on for each of its intents that still waits, as the
// planner may hold one back for the sake of traffic without limit. Its verdicts rest only on the intents and
// the switches, so every leader reaches the same. A switch that is down gets its removals together with its
// own new circuits, so those hold up no removal on that switch.
class RemovalGate {
 public:
  using Ports = std::vector<std::pair<SpineId, TorId>>;  // Transmit ports. Sorted.

  // A dark circuit that a removal waits for.
  struct Obstacle {
    std::optional<Circuit> circuit;
    Time since = kNever;  // Since when there has been any.

    [[nodiscard]] bool blocks(Time now) const { return circuit && since <= now - kBlockedAfter; }
  };

  // The arguments outlive this.
  RemovalGate(const CommittedState& state, const SwitchLinks& switches);

  void schedule_began();
  void step_proposed(const Stage& step);
  void step_committed(Time now, std::uint64_t step);
  // While it is forced, an obstacle that blocks holds nothing up.
  void set_forced(bool forced) { forced_ = forced; }
  [[nodiscard]] bool is_forced() const { return forced_; }

  // Call when a step is due. Returns whether it removes a circuit of the committed wiring.
  bool weigh(const Stage& step);
  // Whether some circuits of the steps so far have yet to be seen lit.
  [[nodiscard]] bool has_recent() const { return !recent_.empty(); }
  // Of the step last weighed: the circuit for which it must wait, if any.
  std::optional<Circuit> judge_step(Time now, const Stage& step);

  // The ports whose intents the planner must not have now.
  const Ports& withheld(Time now);
  [[nodiscard]] const Obstacle& withheld_for() const { return of_intents_; }
  // Of an obstacle: whether it has light, and so is one only for its MTU.
  [[nodiscard]] bool is_only_narrow(const Circuit& circuit) const {
    return switches_.lit(circuit) && is_narrow(circuit);
  }
  // What a removal waits for, to follow "waits until".
  [[nodiscard]] std::string awaited_of(const Circuit& obstacle) const;

 private:
  [[nodiscard]] bool is_lit_or_gone(const Circuit& circuit) const;
  [[nodiscard]] std::vector<Intent> dark_circuits() const;
  [[nodiscard]] bool is_narrow(const Circuit& circuit) const;
  [[nodiscard]] std::vector<SpineId> narrow_spines() const;
  // A narrow circuit of a step before `step`, on one of `spines`, if the change removes a better one of its
  // pair.
  [[nodiscard]] std::optional<Circuit> narrower_successor(const Change& change, std::uint32_t step,
                                                          std::span<const SpineId> spines) const;
  std::optional<Circuit> find_obstacle_of_step(Time now);
  std::optional<Circuit> find_withheld(Time now);
  // Returns whether it holds anything up.
  bool note(Time now, Obstacle& obstacle, std::optional<Circuit> found) const;

  const CommittedState& state_;
  const Intents& intents_;
  const SwitchLinks& switches_;
  bool forced_ = false;

  // The circuits that have yet to be seen lit, with some that later steps have displaced. The others are
  // looked at only where a switch gives cause.
  std::vector<Circuit> recent_;
  std::size_t cursor_ = 0;       // The one last waited for.
  std::vector<Circuit> doomed_;  // Those of the intents that the due step removes. Sorted.
  std::vector<SpineId> removes_on_;
  bool weighed_ = false;  // No step has committed since those two were found.
  Obstacle of_step_;

  std::deque<std::pair<Time, std::uint64_t>> young_steps_;  // With the time from which each is judged.
  Ports withheld_;
  Obstacle of_intents_;
  Time judge_at_ = kLongAgo;
};

}  // namespace heliostat
