// An experiment in virtual time.
#pragma once

#include <functional>

#include "experiment/results/engine.h"
#include "experiment/results/experiment.h"
#include "experiment/results/record/byte_totals.h"
#include "experiment/results/summary.h"

namespace heliostat {

struct RehearsalOptions {
  std::uint64_t seed = 1;
  // At most this many, and no more than there are cores. 0 chooses by the size of the fabric.
  std::size_t threads = 0;
  std::optional<Engine> engine;  // Unless one is named, the full one plays whatever it can.
  std::string name;              // For progress, if rehearsals run side by side.
  bool skip_idle_time = true;
  // Asked after each step. If it says yes the rehearsal ends there, and its summary is null.
  std::function<bool(Duration since_start, const ByteTotals& totals)> stop_when;
};

// The processes that `[rehearsal]` asks for, but no more of a role than there are ToRs.
Layout rehearsed_layout(const Fabric& fabric);

// Fails, and says why, if the engine that is named or needed cannot play the experiment.
Result<Engine> choose_engine(const Experiment& experiment, std::optional<Engine> named);

// Runs a whole cluster through the experiment, writes the results, and returns the summary. They are the
// same for any number of threads. A long one shows progress on standard error. A broken promise is not an
// error here: see check_promises().
Result<Json> rehearse(const Experiment& experiment, const RehearsalOptions& options);

}  // namespace heliostat
