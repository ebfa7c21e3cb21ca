// Drains, as `status` shows them.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "protocol/node.h"

namespace heliostat {

nlohmann::ordered_json drain_json(const Drain& part);
nlohmann::ordered_json drains_json(const std::vector<DrainView>& drains);

// The processes that may be off: that of a spine which is drained, or whose devices all are, and a host whose
// ToRs are all drained.
std::set<NodeId> drained_nodes(const Site& site, const std::vector<DrainView>& drains);
// The same for the drains that are done. Only a leader can tell that, so for another replica all count.
std::set<NodeId> nodes_safe_to_stop(const Site& site, const ControllerStatus& status);

}  // namespace heliostat
