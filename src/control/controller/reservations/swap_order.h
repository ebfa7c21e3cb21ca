#pragma once

#include "control/controller/state/committed_state.h"
#include "control/planner/planner.h"

namespace heliostat {

struct PlannersPins {
  std::vector<Circuit> pins;  // Sorted.
  std::vector<PinSwap> swaps;
};

// The sorted `locked` circuits as the planner should have them now.
//
// A job cannot go back to a circuit on a drained part. So a swap keeps those, and holds back the new circuits
// that need their ports or fibres, until all of its other new circuits are built. The rest is then one move,
// which other traffic holds up as a whole or not at all.
PlannersPins with_swaps_in_order(const CommittedState& state, std::vector<Circuit> locked);

}  // namespace heliostat
