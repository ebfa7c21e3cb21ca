#pragma once

#include <functional>
#include <set>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Follows the numeric addresses at which the cluster's processes and devices listen, as its files are edited
// and its names move. Each call of the result gives those that no earlier call has given, and waits for no
// disk or name server. A host is empty if its name cannot be looked up within a few seconds.
//
// None is ever withdrawn, since a process or a connection may go on using an address that the files have
// lost.
std::function<std::set<Address>()> watch_cluster_endpoints(const Cluster& cluster);

}  // namespace heliostat
