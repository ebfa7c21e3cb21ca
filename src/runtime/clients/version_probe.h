#pragma once

#include "control/operator/survey.h"
#include "runtime/net/transport.h"

namespace heliostat {

// Those of the nodes that have turned the transport away because they run another release. A refusal does not
// say why, so this offers one of them each wire version in turn, and blocks meanwhile.
OtherVersion find_other_version(const Cluster& cluster, const Transport& transport,
                                std::span<const NodeId> nodes);

}  // namespace heliostat
