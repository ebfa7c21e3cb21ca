// Lets a running controller follow edits of `spare` in its cluster file.
#pragma once

#include <functional>
#include <thread>

#include "live/cluster/cluster.h"

namespace heliostat {

// Reads the file ten times a second, and calls `changed` on the returned thread when the controllers in
// service are no longer those that it last knew. A file that cannot be read changes nothing, and is logged
// under `self`.
std::jthread watch_in_service(const Cluster& cluster, NodeId self, std::function<void(ReplicaSet)> changed);

}  // namespace heliostat
