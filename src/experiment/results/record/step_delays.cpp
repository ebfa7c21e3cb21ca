#include "experiment/results/record/step_delays.h"

#include "experiment/results/summary.h"

namespace heliostat {

// An election is no hold.
StepDelays::StepDelays(const Experiment& experiment)
    : experiment_(experiment),
      patience_((experiment.faults.empty() ? 100ms : 1000ms) + 2 * experiment.fabric.control.stuck_after),
      traffic_until_(experiment.played_length()) {}

void StepDelays::take_steps_due(Duration at) {
  const std::vector<ScheduleStep>& steps = experiment_.schedule->steps;
  for (; next_step_ < steps.size() && experiment_.cuts.played(steps[next_step_].at) <= at; ++next_step_) {
    for (const Change& change : steps[next_step_].stage.changes) {
      const Port port{change.spine, change.src};
      // A change that moves nothing gets no stage.
      if (!wanted_.contains(port) && staged_.try_emplace(port, kNoTor).first->second == change.dst) continue;
      Wanted& wanted = wanted_.try_emplace(port, Wanted{.first_step = next_step_}).first->second;
      wanted.dst = change.dst;
      wanted.step = next_step_;
    }
  }
}

void StepDelays::add_stage(Duration at, const Stage& stage) {
  if (!experiment_.schedule || experiment_.schedule->staged) return;
  take_steps_due(at);
  for (const Change& change : stage.changes) {
    const Port port{change.spine, change.src};
    staged_[port] = change.dst;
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

Duration StepDelays::free_from(std::size_t step) const {
  const Duration due = experiment_.cuts.played(experiment_.schedule->steps[step].at);
  const auto later = lit_by_.upper_bound(step);
  return later == lit_by_.begin() ? due : std::max(due, std::prev(later)->second);
}

std::optional<std::string> StepDelays::warning() const {
  if (holds_.empty()) return std::nullopt;
  const auto outwaited = std::ranges::find_if(holds_, [&](const Hold& hold) {
    return hold.from + patience_ < traffic_until_ && hold.until >= traffic_until_;
  });
  if (outwaited != holds_.end())
    return fmt::format("{}the step of {:.1f} ms went on only after the traffic had ended", kScheduleHeld,
                       in_ms(outwaited->due));
  const Hold& first = holds_.front();
  return fmt::format("the schedule's step of {:.1f} ms went on {:.1f} ms late", in_ms(first.due),
                     in_ms(experiment_.cuts.traced(first.until) - first.due));
}

}  // namespace heliostat
