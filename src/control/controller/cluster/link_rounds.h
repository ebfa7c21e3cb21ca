// How often a leader times its links. The fast engine charges its leader for the same rounds.
#pragma once

#include "base/units.h"

namespace heliostat::link_rounds {

// A packet budget lengthens these two: a round, and the time after which an answer is late.
inline constexpr Duration kLeastRound = 20ms;
inline constexpr Duration kLeastMargin = 3ms;
// In rounds: the time between two while no link is late, and for how long they then follow each other at
// once.
inline constexpr int kUsualPause = 3;
inline constexpr int kHurriedRounds = 25;

}  // namespace heliostat::link_rounds
