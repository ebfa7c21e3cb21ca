#include "control/controller/requests/coming_steps.h"

#include "fabric/demand_peaks.h"

namespace heliostat {

std::vector<Circuit> ComingSteps::soon_replaced(const CommittedState& state, const TargetEntry& step) {
  constexpr std::size_t kMostChanges = 1 << 14;  // So that a large schedule does not hold the leader up.
  const std::optional<RunningSchedule>& running = state.facts().schedule;
  if (!running) return {};
  const StepList& steps = running->schedule.steps;
  const std::uint64_t next = step.step.step + 1;
  for (; first_ < std::min(next, end_); ++first_) count(steps[first_].stage, -1);
  first_ = next;
  for (end_ = std::max(end_, next);
       end_ < steps.size() && steps[end_].at <= steps[next - 1].at + DemandPeaks::kSpan &&
       changes_ + steps[end_].stage.changes.size() <= kMostChanges;
       ++end_)
    count(steps[end_].stage, 1);
  if (connects_.empty()) return {};
  std::vector<Circuit> replaced;
  for (const Change& change : step.changes) {
    for_each_displaced(state.wiring(), change, [&](const Circuit& old) {
      if (connects_.contains(old)) replaced.push_back(old);
    });
  }
  return replaced;
}

void ComingSteps::count(const Stage& stage, int sign) {
  changes_ = sign > 0 ? changes_ + stage.changes.size() : changes_ - stage.changes.size();
  for (const auto& [spine, src, dst] : stage.changes) {
    const Circuit circuit{spine, src, dst};
    connects_[circuit] += sign;
    if (connects_[circuit] == 0) connects_.erase(circuit);
  }
}

}  // namespace heliostat
