#pragma once

#include <string>

#include "base/cluster_version.h"

namespace heliostat {

// The program that a process runs.
struct Release {
  std::string name;  // Such as "0.9.0".
  ClusterVersion newest = 0;
  ClusterVersion written = 0;  // The cluster's version, as far as the process knows.
};

}  // namespace heliostat
