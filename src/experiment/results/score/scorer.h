// Scores a run from the outside: the trace that it was given, and the circuits that it used.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "experiment/results/distribution.h"
#include "experiment/results/score/circuit_row.h"
#include "fabric/fabric.h"
#include "formats/store/external_sorter.h"
#include "formats/trace.h"

namespace heliostat {

struct ScoreOptions {
  std::size_t threads = 1;
  Duration skew{};  // How far the clocks of two ToRs may differ.
  // Only needs that start after `window_from`, and no later than `window_to`, are timed. The direct
  // share is that of the same time.
  Duration window_from{};
  Duration window_to = Duration::max();
  // Pairs that touch a ToR from `excluded_first` to `excluded_last` are left out.
  TorId excluded_first{1};
  TorId excluded_last{0};
  bool knows_unneeded = false;  // The rows say which circuits are.
};

struct SlowNeed {
  Duration wait;
  Duration detection;  // The first part of it.
};

struct Score {
  Json measures;  // docs/results.md defines them.
  std::vector<std::string> first_impossibilities;
  Distribution detection;          // From the onset of a need until its ToR saw it.
  std::optional<SlowNeed> at_p99;  // The nearest to it, of the needs whose detection is known.
  Json charts;
};

using CircuitSorter = ExternalSorter<CircuitRow>;
using SeeRows = std::function<void(std::span<const CircuitRow>)>;

// Drains `circuits`, in one pass over both inputs. Memory grows only with what is open at one time.
// `see`, if given, is shown all the rows in order, some at a time, on any one thread.
Result<Score> score(const Fabric& fabric, const Trace& trace, CircuitSorter& circuits,
                    const ScoreOptions& options, const SeeRows& see = {});

}  // namespace heliostat
