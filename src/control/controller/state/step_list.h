#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "fabric/schedule.h"

namespace heliostat {

// A schedule's steps, kept in the parts in which they came. Copies share those, so a snapshot need not wait.
class StepList {
 public:
  StepList() = default;
  explicit StepList(std::vector<ScheduleStep> steps) { append(std::move(steps)); }

  void append(std::vector<ScheduleStep> steps) {
    if (steps.empty()) return;
    for (const ScheduleStep& step : steps) changes_ += std::max<std::size_t>(step.stage.changes.size(), 1);
    const std::size_t end = size() + steps.size();
    parts_.push_back({end, std::make_shared<const std::vector<ScheduleStep>>(std::move(steps))});
  }
  // Freeing millions of steps at once would hold up the loop. Leaves changes() as it was.
  void drop_last_part() { parts_.pop_back(); }

  [[nodiscard]] bool empty() const { return parts_.empty(); }
  [[nodiscard]] std::size_t size() const { return empty() ? 0 : parts_.back().end; }
  // As Schedule::size() counts them.
  [[nodiscard]] std::size_t changes() const { return changes_; }
  const ScheduleStep& operator[](std::size_t index) const {
    const Part& part = *std::ranges::upper_bound(parts_, index, {}, &Part::end);
    return (*part.steps)[part.steps->size() - (part.end - index)];
  }

 private:
  struct Part {
    std::size_t end = 0;
    std::shared_ptr<const std::vector<ScheduleStep>> steps;
  };

  std::vector<Part> parts_;
  std::size_t changes_ = 0;
};

}  // namespace heliostat
