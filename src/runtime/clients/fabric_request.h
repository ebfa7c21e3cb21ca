#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Fails if it would add ToRs to a cluster with real ToRs or switches, which could not be undone.
Result<ApplyFabric> fabric_request(const Cluster& cluster, const Fabric& next);

}  // namespace heliostat
