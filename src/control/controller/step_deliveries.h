#pragma once

#include <optional>
#include <vector>

#include "control/controller/switch_links.h"

namespace heliostat {

// Follows a schedule's committed steps to the switches that they name. Steps that went on committing behind
// one that has not arrived would all land with it. A step has arrived once its switch holds it and can move.
//
// A switch that is really down is not waited for. But a leader cannot at once tell that from a broken link of
// its own, which a hand-over will mend.
class StepDeliveries {
 public:
  // The arguments outlive this.
  StepDeliveries(const CommittedState& state, const SwitchLinks& switches);

  // Call each turn, with whether the leader hears too few switches to serve, or fewer than another replica
  // does.
  void set_cut_off(Time now, bool cut_off) {
    if (cut_off) cut_off_at_ = now;
  }
  // Call once the changes have committed. `at` is their time in the schedule. `inherited` ones are an earlier
  // leader's, and count as late: nothing says when they arrived.
  void add(Time now, Duration at, std::span<const Change> changes, bool inherited = false);
  void clear() { awaited_.clear(); }
  // Forgets those that need no more waiting. Returns the earliest `at` of any that has just arrived late.
  std::optional<Duration> settle(Time now);

  [[nodiscard]] bool empty() const { return awaited_.empty(); }
  // A switch that should have answered by now.
  [[nodiscard]] std::optional<SpineId> overdue(Time now) const;

 private:
  struct Awaited {
    SpineId spine;
    Epoch epoch;
    Duration at;
    Time since;
    Time late_from;
    bool acts = false;  // As of the last settle().
  };

  [[nodiscard]] bool is_given_up(Time now, const Awaited& awaited) const;

  const CommittedState& state_;
  const SwitchLinks& switches_;
  Time cut_off_at_ = kLongAgo;
  std::vector<Awaited> awaited_;  // Oldest first. No step starts while one is overdue, which bounds it.
};

}  // namespace heliostat
