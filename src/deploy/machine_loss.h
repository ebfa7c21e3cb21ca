// What a cluster could not do without one of its machines.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Tries the loss of each machine in turn, against all that the cluster needs. Fails with the first loss that
// it would not survive, and what would help. The voters are the controllers that are not spare.
Result<> check_machine_losses(const Cluster& cluster);
// The same for the majority of these voters alone.
Result<> check_voters_apart(const Roster& roster, ReplicaSet voters);

// Whether all of it runs on one machine, and so is not meant to survive the loss of that.
bool on_one_machine(const Roster& roster);

}  // namespace heliostat
