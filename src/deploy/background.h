#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Leaves a supervisor of the whole cluster running, detached from the terminal and logging to nodes.log in
// the cluster's folder. Returns once every node is ready; on any failure, nothing is left running. The
// calling process must have one thread.
Result<> start_in_background(const Cluster& cluster, bool revive);

}  // namespace heliostat
