#pragma once

#include "fabric/fabric_file.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// Fails if it would add ToRs to a cluster with real ToRs or switches, which could not be undone.
Result<ApplyFabric> fabric_request(const Cluster& cluster, const NextFabric& file);

}  // namespace heliostat
