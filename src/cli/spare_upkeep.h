// Keeps `spare` in the cluster file in step with a change of members, and says so on standard error. A
// failure stops nothing: the controllers may read other copies, and the leader and `status` tell if those are
// behind.
#pragma once

#include "live/cluster/cluster.h"

namespace heliostat {

// Returns whether it changed the file, or nothing if it failed.
std::optional<bool> clear_spare(const Cluster& cluster, ReplicaId replica);
// Undoes clear_spare(), unless the replica is known as a member.
void restore_spare(const Cluster& cluster, ReplicaId replica);
// Waits a few seconds for a leader, and marks spare those of `gone` that are not its members.
void mark_gone_spare(const Cluster& cluster, ReplicaSet gone);

}  // namespace heliostat
