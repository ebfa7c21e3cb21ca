#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

// A ToR agent whose counters follow the edges of its feeds. It has no queues and no links, so it costs what
// the agent of a real ToR does, and its ledger stays empty.
std::unique_ptr<Node> make_counter_host(const Site& site, HostId host, const Boot& boot);

}  // namespace heliostat
