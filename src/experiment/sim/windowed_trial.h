// One trial of a capacity search, for a trace that has been cut into windows.
#pragma once

#include "experiment/sim/capacity.h"

namespace heliostat {

// Rehearses the search's windows side by side with the fast engine, busiest first, and adds up what each
// drops after its warm-up. The trial ends with the first window that brings the sum past what the whole trace
// may drop. Later windows that have begun by then count for nothing, so the threads make no difference.
//
// A window that drops too much by itself is stopped, and then has no summary. With `to_the_end`, drops stop
// nothing: every window is played, and only such a trial has a bottleneck.
Result<Trial> try_in_windows(const CapacitySearch& search, const CapacityCandidate& candidate, double scale,
                             std::size_t threads, bool to_the_end);

}  // namespace heliostat
