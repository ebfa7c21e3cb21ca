// What a running cluster says of itself, as the settings and state of a recording.
#pragma once

#include "fabric/fabric_state.h"
#include "protocol/node.h"

namespace heliostat {

// The local fabric file may have been edited since the leader read its own.
Result<Fabric> fabric_in_force(const Fabric& local, const ControllerStatus& leader);

// The spines, devices and ports that are out of order, and not drained. `silent` are the nodes that do not
// answer.
DrainSet failed_parts(const ControllerStatus& leader, std::span<const NodeId> silent);

// Failed parts become drains, unless that would leave some pair with no path, which no leader allows.
FabricState state_of(const Site& site, const ControllerStatus& leader, const WiringView& wiring,
                     const DrainSet& failed);

}  // namespace heliostat
