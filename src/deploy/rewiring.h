// Holds an edit of the wiring against what a running cluster has, before a restart puts it in force.
#pragma once

#include "deploy/setting_clash.h"

namespace heliostat {

// Fails if the drains would leave a pair no path, or the equipment's files would not load. With
// `keep_circuits`, also if the first leader with the new file would remove a circuit.
Result<> check_rewiring(const Cluster& cluster, const JointSettings& next, bool keep_circuits);

}  // namespace heliostat
