// A replica's own key, which proves more than any credential that could have been revoked unseen.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// The cluster, set to show the key of a replica that its folder holds.
Result<Cluster> with_member_key(Cluster cluster);

// The operator's credential that a command would have shown, for a request made with a replica's key. Empty
// if there is none, or if that key was asked for by name.
Result<std::optional<Requester>> operator_behind(const Cluster& cluster);

}  // namespace heliostat
