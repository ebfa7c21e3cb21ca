#pragma once

#include <deque>

#include "control/controller/requests/date_reader.h"
#include "control/controller/requests/removal_gate.h"
#include "control/controller/requests/step_deliveries.h"

namespace heliostat {

// Decides when one leader starts each step of the running schedule.
//
// Replicas' clocks may differ by any amount, so no time passes between them. The log says how far the
// schedule has run, and each replica counts on from the moment at which it applied that. A step can thus be
// late, but never early, and one that is late takes the later ones with it. Only the first step of a schedule
// that was given a date reads the date.
class SchedulePlayer {
 public:
  // `heard_at` is when this replica learned of the running schedule's `elapsed`. The references outlive this.
  SchedulePlayer(const LeaderView& view, RemovalGate& gate, Proposer& proposer, Time heard_at,
                 DateReader date);

  // Call right after the state has applied a schedule that this leader proposed.
  void begin(Time now, const ScheduleEntry& entry);
  // Call for each step that take_due() gave, when it has committed.
  void step_committed(Time now, std::span<const Change> changes, bool staged);
  // Call both for each stage of the planner's. `for_steps` is whether it may carry changes of steps.
  void stage_proposed(Time now, bool for_steps);
  void stage_committed(Time now, std::span<const Change> changes);
  void set_cut_off(Time now, bool cut_off) { deliveries_.set_cut_off(now, cut_off); }
  // When the next step is due, if nothing holds it up. kNever if none is left.
  Time due(Time now);
  [[nodiscard]] bool has_steps_in_flight() const { return !in_flight_.empty(); }
  // The step to propose now, if any. `fits` has the last word.
  std::optional<std::uint64_t> take_due(Time now, const std::function<bool(const ScheduleStep&)>& fits);
  // When to call take_due() again, apart from after any input.
  [[nodiscard]] Time next() const { return next_; }
  // Why the step that is due does not start. Empty unless one is held.
  [[nodiscard]] std::string why_held() const;
  // That step, once it has been held for so long that it counts as blocked. Else null.
  [[nodiscard]] const Stage* blocked_step(Time now) const;

 private:
  struct Proposed {
    Time when;
    Duration at;  // In the schedule.
  };

  void inherit_deliveries(Time now, const StepList& steps);
  void follow_deliveries(Time now);
  void take_effect(Time now, const Proposed& entry, std::span<const Change> changes,
                   StepDeliveries::Kind kind);
  [[nodiscard]] bool is_stalled(Time now) const;
  void note_commit_time(Duration took);
  [[nodiscard]] bool overdue(Time now, const Proposed& step) const;
  bool may_remove(Time now, const Stage& step);
  Time log_progress_until(Time now, Time due_at);
  void log_progress(Time now, Duration elapsed);

  const CommittedState& state_;
  Proposer& proposer_;
  DateReader date_;
  Duration tolerance_;  // A step that is later than this moves the later ones.
  Time start_;
  Time logged_at_;
  Time next_ = kNever;
  std::uint64_t next_step_ = 0;
  bool interrupted_ = true;  // By a change of leader or a wait for circuits, since the last step.
  bool held_ = false;
  std::optional<Circuit> waits_for_;
  std::optional<SpineId> unanswered_;  // The switch that holds up the step that is due.
  StepDeliveries deliveries_;
  RemovalGate& gate_;
  std::deque<Proposed> in_flight_;
  std::deque<std::optional<Proposed>> stages_;  // The planner's in flight. Empty if one carries no step.
  bool inherited_ = false;  // The last step was an earlier leader's, which may not have seen it through.
  std::optional<Duration> usual_commit_;  // The quickest that this leader has seen.
  Time due_since_ = kNever;               // When this leader first found the next step due.
};

}  // namespace heliostat
