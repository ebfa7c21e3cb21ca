// Drains, as `status` shows them.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "protocol/node.h"

namespace heliostat {

nlohmann::ordered_json drain_json(const Drain& part);
nlohmann::ordered_json drains_json(const std::vector<DrainView>& drains);

// The processes that may be off: a drained spine's, and a host whose ToRs are all drained.
std::set<NodeId> drained_nodes(const Layout& layout, const std::vector<DrainView>& drains);

}  // namespace heliostat
