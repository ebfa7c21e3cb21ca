#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

// Takes in every report of the hosts that choose it, and passes on only what a planner would act on, so
// that a replica's work grows with changes and not with reports. It keeps nothing that one period cannot
// rebuild.
std::unique_ptr<Node> make_collector(const Site& site, const Boot& boot);

}  // namespace heliostat
