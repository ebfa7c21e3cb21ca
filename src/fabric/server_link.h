#pragma once

#include <algorithm>

#include "base/server_ends.h"
#include "fabric/fabric.h"

namespace heliostat {

// The speed of the link at either end of a flow: a server's part of its rack's rate, and no faster than the
// fabric's links. A flow that names no servers has the whole rack's rate.
inline Rate server_link(const Fabric& fabric, ServerEnds servers) {
  return servers.named() ? std::clamp(fabric.servers / servers.per_tor, Rate(1), fabric.link)
                         : fabric.servers;
}

}  // namespace heliostat
