#pragma once

#include <set>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// The numeric addresses at which the cluster's processes and devices listen. A host is empty if its name
// cannot be looked up within a few seconds.
std::set<Address> find_cluster_endpoints(const Cluster& cluster);

}  // namespace heliostat
