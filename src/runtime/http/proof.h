// How a page knows a replica of its own cluster from another program on the same port, before it sends a
// token. web/proof.js is the other side.
#pragma once

#include "runtime/cluster/cluster.h"
#include "runtime/http/router.h"

namespace heliostat {

// In hexadecimal. It follows from the viewers' token, and gives no access. Empty if the folder has no such
// token.
std::string proof_key(const Cluster& cluster);

// Answers a challenge with its HMAC, together with the replica's name so that no other can pass it on. The
// cluster outlives the route.
Route proof_route(const Cluster& cluster, NodeId self);

}  // namespace heliostat
