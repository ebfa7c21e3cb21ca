#pragma once

#include <string>

#include "control/planner/board.h"

namespace heliostat::planning {

// In sentences: what a pair wants, and the state of each circuit that it has.
std::string describe_pair(const Board& board, Worth bar, TorPair pair, SpineSet reaching);

}  // namespace heliostat::planning
