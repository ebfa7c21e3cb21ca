#pragma once

#include <deque>

#include "experiment/results/distribution.h"
#include "protocol/record.h"

namespace heliostat {

// Splits the time from a ToR seeing a need until it has the circuit, by joining each circuit with the stage
// that made it. The first and last steps span two clocks, and so include their difference.
class RetargetSteps {
 public:
  void add(const CircuitUp& event);
  // Only from a replica that leads, as a follower applies a stage later.
  void add(const StageCommitted& event);

  // `detection` is the step before the ToR saw the need, which only the trace can tell.
  Json finish(const Distribution& detection);

 private:
  static constexpr std::size_t kStagesKept = 1 << 14;

  struct StageTimes {
    Epoch epoch;
    Time proposed_at;
    Time applied_at;
  };

  // Passes over circuits lit before `give_up_before` whose stage is still unknown.
  void join(Time give_up_before);
  StageTimes& slot(Epoch epoch) { return recent_stages_[epoch.value % kStagesKept]; }

  std::vector<StageTimes> recent_stages_ = std::vector<StageTimes>(kStagesKept);
  std::deque<CircuitUp> waiting_;
  Distribution report_and_plan_;
  Distribution commit_;
  Distribution release_;
  Distribution dark_;
  Distribution confirm_;
  Distribution overlap_;  // Counted in two of the steps above, since they ran side by side.
};

}  // namespace heliostat
