// The mark of a new cluster, which lets its empty replicas found a log once.
#pragma once

#include <functional>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// For a cluster whose log has been founded: takes the mark from its folder and the shares in it.
void unmark_new(const Cluster& cluster);
bool can_unmark_new(const Cluster& cluster);

// A step to repeat while waiting for the cluster. In the folder that `cluster init` wrote, while that is
// marked, it gives replicas with read-only shares leave to found the log, and unmarks it once they have.
std::function<Result<>()> attend_founding(const Cluster& cluster);

}  // namespace heliostat
