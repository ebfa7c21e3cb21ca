#pragma once

#include <memory>

#include "base/result.h"
#include "protocol/node.h"

namespace heliostat {

// The state machine of a controller, collector, switch or ToR host. Fails if a controller's disk is unusable.
Result<std::unique_ptr<Node>> make_node(const Site& site, NodeId id, const Boot& boot);

}  // namespace heliostat
