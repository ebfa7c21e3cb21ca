// What a running cluster has changed since its files were written.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

struct PresentSetup {
  Fabric fabric;  // With the settings that were applied.
  // In order: every member, and the others that the cluster file starts, if they run or no leader answers.
  std::vector<NodeId> controllers;
};

// By the replica that knows most. If none answers, by the files alone.
Result<PresentSetup> ask_present_setup(const Cluster& cluster);

}  // namespace heliostat
