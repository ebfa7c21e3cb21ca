// `spare` in the cluster file tells supervisors which controllers to start only if the replicas need them.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Edits one controller's entry, and leaves the rest as it was written. Returns whether that changed the file.
Result<bool> set_spare(const std::filesystem::path& folder, ReplicaId replica, bool spare);

// The same after a change of members, which stands whether or not the edit succeeds. Says what it did on
// standard error.
void note_spare(const Cluster& cluster, ReplicaId replica, bool spare);

}  // namespace heliostat
