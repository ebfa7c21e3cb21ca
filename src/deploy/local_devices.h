#pragma once

#include "runtime/cluster/cluster.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"

namespace heliostat {

// A `heliostat device` process for each demand-aware spine of a cluster on this machine. They go when this
// does.
class LocalDevices {
 public:
  // Also writes the cluster's devices file, so call it before the switches start.
  static Result<LocalDevices> start(const Cluster& cluster, int log);

 private:
  std::vector<ReservedPort> ports_;
  std::vector<ChildProcess> processes_;
};

}  // namespace heliostat
