// Finds out whether a cluster is running. A folder's lock shows only a supervisor that keeps its data there.
#pragma once

#include <map>
#include <span>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// What is found at a node's address.
enum class Presence {
  kSilent,        // Nothing, another program, or a process that is paused or out of reach.
  kRunning,       // It answers, or turns this folder's credentials away.
  kOtherCluster,  // As a clone's process, which has the same ports.
};

Result<std::map<NodeId, Presence>> look_for(const Cluster& cluster, std::span<const NodeId> nodes);

}  // namespace heliostat
