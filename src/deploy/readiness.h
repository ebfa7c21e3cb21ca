// Waiting for nodes to be ready, and restarting them one after another.
#pragma once

#include <functional>

#include "deploy/readiness_probe.h"
#include "runtime/runtime.h"

namespace heliostat {

// Those that the cluster file starts, but with the controllers of the PresentSetup.
Result<std::vector<NodeId>> serving_nodes(const Cluster& cluster);

// Runs a ReadinessProbe, and returns the boots that were ready. `check` may end the wait with an error.
Result<Boots> await_ready(const Cluster& cluster, Runtime& runtime, const Boots& excluded, Duration patience,
                          const std::function<Result<>()>& check = nullptr);
// The nodes, with no boot excluded.
Boots any_boot(const std::vector<NodeId>& nodes);

// The processes that do not answer, and need not, as they are drained.
Result<std::vector<NodeId>> drained_and_off(const Cluster& cluster);

struct RestartPatience {
  Duration ready;                // For each wait until nodes are ready.
  std::optional<Duration> room;  // For a switch's traffic to find other ways. Empty restarts it regardless.
};

// Restarts each node only while the whole cluster is ready, and the leader after the other controllers.
// Stops at the first that does not come back.
Result<> rolling_restart(const Cluster& cluster, std::vector<NodeId> nodes, const RestartPatience& waits,
                         const std::function<void(NodeId, Duration took)>& on_back);

// For a change of files after which new processes cannot work with old ones. Changes nothing unless all the
// nodes answer, but for idle spares and what is drained. Then restarts them at once, and returns when they
// are ready.
Result<> restart_together(const Cluster& cluster, const std::vector<NodeId>& nodes, Duration patience);

// Its first step, for all nodes.
Result<> check_all_answer(const Cluster& cluster);
// Restarts at once whatever still runs as `before` describes it, and returns when `after` is ready.
Result<> restart_into(const Cluster& before, const Cluster& after, Duration patience);

}  // namespace heliostat
