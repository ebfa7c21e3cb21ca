// Which of a cluster's places for controllers its clone uses first.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// A clone's voters are numbered from 0, but a replica may have been removed because its machine died. So this
// gives the first numbers to the present voters, and the last to removed replicas. It drops those whose
// machine has no other process. A place keeps its number where it can.
Roster with_voters_first(const Cluster& old, const Membership& members);

}  // namespace heliostat
