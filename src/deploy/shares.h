// A machine's share of a cluster's folder: the two files that describe the cluster, and only the keys that
// its own processes need.
#pragma once

#include <span>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Holds a folder for each machine, named as in the cluster file.
std::filesystem::path shares_folder(const Cluster& cluster);

// Writes every share, or brings it up to date. Needs the folder that has all keys. Returns how many.
Result<std::size_t> write_shares(const Cluster& cluster);

// The machine whose keys the folder has, if it has those of only one.
std::optional<std::string> machine_of_share(const Cluster& cluster);
// Fails, saying which folder to use, unless this one has the key of each of the nodes.
Result<> require_keys(const Cluster& cluster, std::span<const NodeId> nodes);

}  // namespace heliostat
