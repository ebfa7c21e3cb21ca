#include "experiment/results/record/step_delays.h"

#include "experiment/results/summary.h"

namespace heliostat {

StepDelays::StepDelays(const Experiment& experiment)
    : experiment_(experiment),
      patience_(100ms + 2 * experiment.fabric.control.stuck_after),
      late_after_(patience_ + (experiment.faults.empty() ? 0ms : 900ms)),
      traffic_until_(experiment.played_length()) {
  if (!experiment.from) return;
  for (const Circuit& pin : experiment.from->waiting_pins) waiting_pins_[pin] = Duration::max();
  for (const auto [spine, src, dst] : experiment.from->circuits)
    staged_[{spine, src}] = backlogs_[{spine, src}].last_dst = dst;
}

void StepDelays::take_steps_due(Duration at) {
  const std::vector<ScheduleStep>& steps = experiment_.schedule->steps;
  for (; next_step_ < steps.size() && experiment_.cuts.played(steps[next_step_].at) <= at; ++next_step_) {
    begun_.push_back(false);
    for (const Change& change : steps[next_step_].stage.changes) {
      const Port port{change.spine, change.src};
      if (Backlog& backlog = backlogs_[port]; std::exchange(backlog.last_dst, change.dst) != change.dst)
        backlog.changes.emplace_back(change.dst, next_step_);
      // A change that moves nothing gets no stage.
      const auto staged = staged_.find(port);
      if (!wanted_.contains(port) && staged != staged_.end() && staged->second == change.dst) continue;
      if (change.dst != kNoTor) forget_idle_disconnect(port);
      Wanted& wanted = wanted_.try_emplace(port, Wanted{.first_step = next_step_}).first->second;
      wanted.dst = change.dst;
      wanted.step = next_step_;
    }
  }
}

// A port that has had no stage yet may have been lit before the trace. Only a stage that disconnects it shows
// that it was.
void StepDelays::forget_idle_disconnect(const Port& port) {
  const auto found = wanted_.find(port);
  if (found != wanted_.end() && found->second.dst == kNoTor && !staged_.contains(port)) wanted_.erase(found);
}

void StepDelays::add_stage(Duration at, const Stage& stage) {
  for (const auto [spine, src, dst] : stage.changes) {
    if (const auto pin = waiting_pins_.find({spine, src, dst}); pin != waiting_pins_.end() && at >= 0s)
      pin->second = std::min(pin->second, experiment_.cuts.traced(at));
  }
  if (!experiment_.schedule || experiment_.schedule->staged) return;
  take_steps_due(at);
  for (const Change& change : stage.changes) {
    const Port port{change.spine, change.src};
    if (change.dst != kNoTor) forget_idle_disconnect(port);
    staged_[port] = change.dst;
    follow_backlog(at, change);
    const auto found = wanted_.find(port);
    if (found == wanted_.end()) continue;
    const Wanted wanted = found->second;
    if (wanted.dst == change.dst) wanted_.erase(found);
    if (const Duration from = free_from(wanted.step); at > from + patience_)
      holds_.push_back({experiment_.schedule->steps[wanted.step].at, from, at});
    lit_by_.erase(lit_by_.lower_bound(wanted.first_step), lit_by_.end());
    lit_by_[wanted.first_step] = at + experiment_.fabric.demand_aware.longest_dark();
  }
}

void StepDelays::follow_backlog(Duration at, const Change& change) {
  auto& changes = backlogs_[{change.spine, change.src}].changes;
  const auto found = std::ranges::find(changes, change.dst, &std::pair<TorId, std::size_t>::first);
  if (found == changes.end()) return;
  const std::size_t step = found->second;
  const bool in_turn = found == changes.begin();
  // A connect may need a disconnect that the plan does not have, and may make one that it has needless.
  if (change.dst == kNoTor && !in_turn) return;
  changes.erase(changes.begin(), found + 1);
  if (begun_[step]) return;
  begun_[step] = true;
  const Duration due = experiment_.schedule->steps[step].at;
  const Duration from = experiment_.cuts.played(due);
  if (change.dst != kNoTor && at - from > (latest_ ? latest_->until - latest_->from : late_after_))
    latest_ = {due, from, at};
}

Duration StepDelays::free_from(std::size_t step) const {
  const Duration due = experiment_.cuts.played(experiment_.schedule->steps[step].at);
  const auto later = lit_by_.upper_bound(step);
  return later == lit_by_.begin() ? due : std::max(due, std::prev(later)->second);
}

// A drain that has room waits for a mirror, and then for its part to have been quiet.
bool StepDelays::outwaits_traffic(Duration from, Duration until) const {
  const Fabric& fabric = experiment_.fabric;
  const Duration end = experiment_.cuts.traced(traffic_until_);
  const Duration usual = patience_ + fabric.demand_aware.longest_dark() + fabric.control.quiet_after;
  return from < end && until >= end && until > from + usual;
}

std::optional<std::string> StepDelays::warning() const {
  const auto outwaited = std::ranges::find_if(
      holds_, [&](const Hold& hold) { return hold.from < traffic_until_ && hold.until >= traffic_until_; });
  if (outwaited != holds_.end())
    return fmt::format("{}the step of {:.1f} ms went on only after the traffic had ended", kScheduleHeld,
                       in_ms(outwaited->due));
  std::optional<std::string> late = warning_of_lateness();
  for (const auto& [pin, staged_at] : waiting_pins_) {
    if (outwaits_traffic(experiment_.until_rows_are_heard(), staged_at))
      return fmt::format("{}the recorded pin from ToR {} to ToR {} on spine {}{}", kStillWaiting, pin.src,
                         pin.dst, pin.spine, late ? "; and " + *late : "");
  }
  return late;
}

std::optional<std::string> StepDelays::warning_of_lateness() const {
  const auto late =
      std::ranges::find_if(holds_, [&](const Hold& hold) { return hold.until > hold.from + late_after_; });
  if (late == holds_.end() && !latest_) return std::nullopt;
  const Hold& first = late == holds_.end() ? *latest_ : *late;
  return fmt::format("the schedule's step of {:.1f} ms went on {:.1f} ms late", in_ms(first.due),
                     in_ms(experiment_.cuts.traced(first.until) - first.due));
}

}  // namespace heliostat
