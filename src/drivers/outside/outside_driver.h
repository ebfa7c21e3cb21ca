#pragma once

#include "agents/tor/tor_driver.h"
#include "drivers/outside/agent_socket.h"

namespace heliostat {

// Leaves one ToR to another program, which speaks api/tor.proto on the socket. `site` and `arrivals` outlive
// the driver.
std::unique_ptr<TorDriver> make_outside_driver(const Site& site, TorId self, AgentSocket socket,
                                               ArrivalListener& arrivals, const Boot& boot);

}  // namespace heliostat
