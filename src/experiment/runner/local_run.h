#pragma once

#include "experiment/results/experiment.h"
#include "experiment/results/summary.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

struct LocalRun {
  Json summary;
  Result<> health;  // An error if a node crashed. One that an outsider killed is only listed in the summary.
};

struct LocalRunOptions {
  bool local_sockets = true;
  bool gnmi = false;  // Whether each demand-aware spine is a gNMI device, in a process of its own.
};

// Starts a whole cluster on this machine, conducts the experiment on it, and stops it. Call it on the main
// thread. While it runs, the cluster's folder is "cluster" among the results.
Result<LocalRun> run_locally(const Experiment& experiment, const LocalRunOptions& options,
                             const std::function<void(const Cluster&)>& on_created);

}  // namespace heliostat
