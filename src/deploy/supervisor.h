// Keeps one machine's share of a cluster running.
#pragma once

#include <sys/types.h>

#include <optional>

#include "runtime/cluster/cluster.h"

namespace heliostat {

inline constexpr std::string_view kNodesLogName = "nodes.log";

struct SupervisorOptions {
  std::filesystem::path state_folder;        // For the controllers' disks, nodes.json and the lock.
  std::optional<std::string> host;           // Empty means every host's share.
  bool revive = true;                        // Whether a node that dies is started again.
  std::optional<std::filesystem::path> log;  // The file that standard error appends to, to be kept small.
  std::vector<std::string> arguments;        // With which another release supervises in the same way.
  std::vector<int> kept_descriptors;         // For that release: reserved ports, and an earlier one's lock.
};

// The cluster's folder, without links. One of those may later be pointed at a new share, and the data stays.
inline std::filesystem::path default_state_folder(const Cluster& cluster) {
  return canonical(cluster.folder);
}

// Runs until SIGINT or SIGTERM, and then stops the nodes. On SIGHUP it reads the cluster file again, and
// starts, stops or restarts the nodes whose `spare`, `host` or `port` has changed, or that are new.
// It starts a spare when the replicas need it.
//
// A supervisor talks to the replicas too, so it must follow an upgrade. Once it has started a node from
// another release, or at once if it runs none, the process becomes that release. Its nodes run on meanwhile.
Result<> supervise(const Cluster& cluster, const SupervisorOptions& options);

// The spares that a supervisor has started from this folder, and not dismissed since.
ReplicaSet called_spares(const std::filesystem::path& state_folder);
// The process that supervises from this folder, if one does.
std::optional<pid_t> find_supervisor(const std::filesystem::path& state_folder);
// Sends it SIGHUP. That would kill one whose program is still being loaded, so this waits a while for one
// that has only just been started.
Result<> reload_supervisor(const std::filesystem::path& state_folder);
// Returns once it and its nodes are gone.
Result<> stop_supervisor(const std::filesystem::path& state_folder);

}  // namespace heliostat
