#pragma once

#include <memory>

#include "protocol/node.h"

namespace heliostat {

// In real time, working out what the traffic did can take longer than the traffic.
enum class Timing : std::uint8_t { kVirtual, kReal };

// A ToR agent with emulated queues.
std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot,
                                    Timing timing = Timing::kVirtual);

}  // namespace heliostat
