#pragma once

#include <algorithm>
#include <vector>

#include "fabric/circuit.h"

namespace heliostat {

inline constexpr std::size_t kMaxScheduleChanges = 8'000'000;
inline constexpr Duration kMaxScheduleLength = 24h * 366;

struct ScheduleStep {
  Duration at{};  // From the start of the schedule.
  Stage stage;
  std::vector<SpineId> only_named;  // They take part in a staged step, as in its blackout, with no change.

  [[nodiscard]] bool well_formed() const {
    return at >= 0s && at <= kMaxScheduleLength && only_named.size() <= kMaxSpines;
  }
};

// Changes to the demand-aware spines over time, written by an operator or recorded from a run.
struct Schedule {
  // If true, each step commits as it stands. If false, a step is a target that the planner rolls out.
  bool staged = false;
  std::vector<ScheduleStep> steps;

  // Its changes, with an empty step counted as one.
  [[nodiscard]] std::size_t size() const {
    std::size_t changes = 0;
    for (const ScheduleStep& step : steps) changes += std::max<std::size_t>(step.stage.changes.size(), 1);
    return changes;
  }
  [[nodiscard]] bool well_formed() const { return std::ranges::is_sorted(steps, {}, &ScheduleStep::at); }
};

}  // namespace heliostat
