#pragma once

#include "runtime/net/transport.h"

namespace heliostat {

// Only replicas answer a client that has no permission. Other processes ignore it, and so seem to be down.
// Fails if a replica says that the named token lacks `needed`. That takes no leader, and silence is no
// failure.
Result<> check_token_allows(const Cluster& cluster, Permission needed);
// The same, by what the replicas have told this client so far.
Result<> check_token_allows(const Cluster& cluster, const Transport& transport, Permission needed);

}  // namespace heliostat
