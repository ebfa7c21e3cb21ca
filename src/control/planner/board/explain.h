#pragma once

#include <string>

#include "control/planner/board/board.h"
#include "control/planner/planner.h"

namespace heliostat::planning {

// What a pair wants, and the state of each circuit that it has.
Explanation describe_pair(const Board& board, Worth bar, TorPair pair, SpineSet reaching);

}  // namespace heliostat::planning
