#pragma once

#include <map>

#include "control/controller/state/committed_state.h"

namespace heliostat {

// Looks a few seconds ahead in the running schedule. One that takes turns among pairs removes nothing for
// good, and could not keep its times if each step waited for a trial.
class ComingSteps {
 public:
  // Those of the committed circuits which the step displaces, and which a later step connects again.
  // Steps must come in order, and be of one schedule.
  std::vector<Circuit> soon_replaced(const CommittedState& state, const TargetEntry& step);

 private:
  void count(const Stage& stage, int sign);

  std::uint64_t first_ = 0;  // The steps from here
  std::uint64_t end_ = 0;    // until here are counted.
  std::size_t changes_ = 0;
  std::map<Circuit, int> connects_;
};

}  // namespace heliostat
