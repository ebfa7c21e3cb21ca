#pragma once

#include "fabric/fabric_file.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// `grows` is what check_growth() has said of the file. Fails if the larger cluster would not fit its packet
// budget, or survive a machine's loss.
Result<ApplyFabric> fabric_request(const Cluster& cluster, const NextFabric& file, bool grows);

// For a caller that will write no file of a growth. Fails unless a new fabric.toml is all that it needs.
Result<ApplyFabric> request_for_log_alone(const Cluster& cluster, const NextFabric& file);

}  // namespace heliostat
