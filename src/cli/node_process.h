// The life of one controller, collector, switch, ToR host or gateway process.
#pragma once

#include "runtime/runtime.h"

namespace heliostat {

// Calls Runtime::run(), with whatever is to run beside the node.
using NodeDriver = std::function<Result<>(const Cluster& cluster, NodeId id, Runtime& runtime, Node& node)>;

// Returns when the node fails, or an operator asks for a restart. A node has nothing to save on its way out,
// so any signal may end it.
Result<> run_node(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder,
                  const NodeDriver& drive);

}  // namespace heliostat
