// How a page knows a replica of its own cluster from another program on the same port, before it sends a
// token. web/proof.js is the other side.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/cluster/cluster.h"
#include "runtime/http/router.h"

namespace heliostat {

// What one page checks the replicas with: a random `nonce`, and `keys` by replica, which follow from it and
// give no access. Anyone may have a set of their own, but cannot work out the keys of another's nonce.
Result<nlohmann::ordered_json> page_keys(const Cluster& cluster);

// Answers a challenge with its HMAC under this replica's key for the nonce, so the answer of another replica
// cannot be passed on. The cluster outlives the route.
Route proof_route(const Cluster& cluster, NodeId self);

}  // namespace heliostat
