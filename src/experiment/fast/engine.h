// A rehearsal whose cost follows the changes of traffic, and not the time that they span.
#pragma once

#include <functional>

#include "experiment/results/experiment.h"
#include "experiment/results/record/byte_totals.h"
#include "experiment/results/summary.h"

namespace heliostat::fast {

// Fails, naming the first thing in the experiment that the engine cannot model.
Result<> check(const Experiment& experiment);

// Is told how far the run has got now and then. If it returns true the run ends there, and its summary is
// null.
using Watcher = std::function<bool(Duration since_start, const ByteTotals& totals)>;

// Writes the results, and returns the summary. They are the same for any number of threads.
Result<Json> rehearse(const Experiment& experiment, std::uint64_t seed, std::size_t threads,
                      const Watcher& watcher);

}  // namespace heliostat::fast
