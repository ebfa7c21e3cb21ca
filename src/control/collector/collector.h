#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

// Takes in every report of the hosts that choose it, and passes on only what a planner would act on, so
// that a replica's work grows with changes and not with reports. It keeps nothing that one period cannot
// rebuild. It also runs a planner shard for those hosts.
std::unique_ptr<Node> make_collector(const Site& site, std::uint32_t index, const Boot& boot);

}  // namespace heliostat
