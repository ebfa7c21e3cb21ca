#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// A ToR agent with the driver that the cluster's ToRs file names. Without that file, the queues are emulated.
Result<std::unique_ptr<Node>> make_live_tor(const Cluster& cluster, HostId host, const Boot& boot);

}  // namespace heliostat
