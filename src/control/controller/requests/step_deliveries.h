#pragma once

#include <optional>
#include <vector>

#include "control/controller/requests/leader_view.h"

namespace heliostat {

// Follows a schedule's committed steps to the switches that they name. Steps that went on committing behind
// one that has not arrived would overtake it, or land with it. A step has arrived once stages have carried
// all its changes, and each switch holds them and can move.
//
// A switch that is really down is not waited for, as no traffic meets the steps that it misses. But a leader
// cannot at once tell that from a broken link of its own, which a hand-over will mend. One that still serves
// its hosts is left behind only by force.
class StepDeliveries {
 public:
  explicit StepDeliveries(const LeaderView& view)
      : view_(view), state_(view.state), switches_(view.switches) {}

  // Call each turn, with whether the leader hears too few switches to serve, or fewer than another replica
  // does.
  void set_cut_off(Time now, bool cut_off) {
    if (cut_off) cut_off_at_ = now;
  }
  enum class Kind : std::uint8_t {
    kStage,
    kTarget,     // Stages have yet to carry them.
    kInherited,  // An earlier leader's, of either kind. They count as late: nothing says when they arrived.
  };
  // Call once the changes have committed. `at` is their time in the schedule.
  void add(Time now, Duration at, std::span<const Change> changes, Kind kind);
  void clear() { awaited_.clear(); }
  // Forgets those that need no more waiting. Returns the earliest `at` of any that has just arrived late.
  std::optional<Duration> settle(Time now, bool forced);

  [[nodiscard]] bool empty() const { return awaited_.empty(); }
  // A spine at which a step should have arrived by now.
  [[nodiscard]] std::optional<SpineId> overdue(Time now) const;

 private:
  struct Awaited {
    SpineId spine;
    Epoch epoch;
    Duration at;
    Time since;
    Time late_from;
    std::vector<TorId> unstaged;  // Senders. The last still is, as of the last settle().
    bool acts = false;            // Likewise.
  };

  [[nodiscard]] bool is_given_up(Time now, const Awaited& awaited) const;

  LeaderView view_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  Time cut_off_at_ = kLongAgo;
  std::vector<Awaited> awaited_;  // Oldest first. No step starts while one is overdue, which bounds it.
};

}  // namespace heliostat
