#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

// A ToR agent with emulated queues.
std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot);

}  // namespace heliostat
