// A replica's own key, which proves more than any credential that could have been revoked unseen.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// The cluster, set to show the key of a replica that its folder holds.
Result<Cluster> with_member_key(Cluster cluster);
// Passes over the keys that a running replica refuses as revoked.
Result<Cluster> with_accepted_member_key(const Cluster& cluster);

// The operator's credential that a command would have shown to that replica, for a request made with a
// replica's key. Empty if there is none, or if that key was asked for by name.
Result<std::optional<Requester>> operator_behind(const Cluster& cluster, NodeId replica);

// A new log learns which credentials the lost one revoked, but only a restore brings back those that it
// issued. Until then, each of these gives the cluster with a replica's key, if the folder has one. `saved` is
// the keyring in the backup.
std::optional<Cluster> as_member_to_restore(const Cluster& cluster, const Keyring& saved);
// For a command that was turned away with the folder's own credentials.
std::optional<Cluster> as_member_to_read(const Cluster& cluster);

}  // namespace heliostat
