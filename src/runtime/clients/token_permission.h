#pragma once

#include "runtime/cluster/access.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// Only replicas answer a client that has no permission. Other processes ignore it, and so seem to be down.
// Fails if the replicas say that the named token may not view, or lacks `needed`. Their silence is no
// failure.
Result<> check_token_allows(const Cluster& cluster, Permission needed);

}  // namespace heliostat
