#pragma once

#include <span>

#include "runtime/cluster/access.h"
#include "runtime/cluster/cluster.h"

namespace heliostat {

// For a client that would otherwise take a refusal for an outage. Fails if none of the nodes lets it in
// promptly, and one says that its credential is revoked.
Result<> check_not_revoked(const Cluster& cluster, Permission needed, std::span<const NodeId> nodes);
// Whether any of the nodes promptly says so, though others may not have heard.
bool is_revoked_at_any(const Cluster& cluster, std::span<const NodeId> nodes);

// What to tell a client whose credential was turned away.
std::string why_turned_away(const Cluster& cluster);
// A replica that is cut off knows neither of a newer token nor of a revocation, so only most of them decide.
// Gives a remark to add to another error, if those that turned the credential away are too few.
std::optional<std::string> remark_if_few_refuse(const Cluster& cluster, std::ptrdiff_t refusing);

// What the first of them to let a client in takes its credential for.
std::optional<Credential> kind_shown_to(const Cluster& cluster, std::span<const NodeId> replicas);

}  // namespace heliostat
