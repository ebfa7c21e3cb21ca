// Waiting for nodes to be ready, and restarting them one after another.
#pragma once

#include <functional>
#include <map>

#include "runtime/runtime.h"

namespace heliostat {

using Boots = std::map<NodeId, Incarnation>;

// Asks each node until it says that it is ready, in a boot other than the one named for it, and returns the
// boots that did. A controller that is no member need only answer. `check` may end the wait with an error.
Result<Boots> await_ready(Runtime& runtime, const Boots& excluded, Duration patience,
                          const std::function<Result<>()>& check = nullptr);
// The nodes, with no boot excluded.
Boots any_boot(const std::vector<NodeId>& nodes);

// Restarts each node only while the whole cluster is ready, and the leader after the other controllers.
// Stops at the first that does not come back.
Result<> rolling_restart(const Cluster& cluster, std::vector<NodeId> nodes, Duration patience,
                         const std::function<void(NodeId, Duration took)>& on_back);

// For a change of files after which new processes cannot talk to old ones. Changes nothing unless every node
// answers. Then calls `change_files`, restarts all nodes at once, and returns when they are ready.
Result<> restart_together(const Cluster& cluster, Duration patience,
                          const std::function<Result<>()>& change_files);

}  // namespace heliostat
