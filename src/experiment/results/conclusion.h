#pragma once

#include "experiment/results/engine.h"
#include "experiment/results/experiment.h"
#include "experiment/results/record/recorder.h"
#include "fabric/setting_list.h"

namespace heliostat {

// What the runner knows at the end, beyond what the nodes recorded.
struct Ending {
  std::optional<Engine> engine;  // None for a live run.
  Time start;
  Time end;
  std::set<NodeId> gone;
  std::vector<FeederTotals> feeders;
  Json faults;
  Json drains = Json::array();
  Json reservations = Json::array();
  // Of each of those drains and reservations, in the trace's time.
  struct Request {
    std::string name;
    Duration began;
    std::optional<Duration> ended;
  };
  std::vector<Request> requests;
  std::vector<std::string> drained;        // The parts that were drained before the trace.
  std::vector<std::string> drained_later;  // Others, by an operator.
  std::vector<Setting> settings_changed;
  std::uint64_t orders_missed = 0;  // Changes of drains or settings that those two may lack.
  std::uint64_t unreachable_pairs = 0;
  Duration clock_error{};
  std::vector<std::string> warnings;
  // If the trace is what came of playing one with a graph, the digest of that one.
  std::string graph_digest;
};

// Has the site tell of its pairs, if the experiment writes results. The copy must outlive the nodes.
Experiment with_pair_log(Experiment experiment, Site& site);

// Scores the run, audits its bytes, and writes every result file, the summary last. Returns the summary.
Result<Json> write_results(const Experiment& experiment, Observations& observed, const Ending& ending,
                           const Json& extras, std::size_t threads);

}  // namespace heliostat
