#include "emulation/data_plane/tor_host.h"

#include "agents/tor/tor_agent.h"
#include "emulation/data_plane/data_plane.h"

namespace heliostat {

std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot) {
  return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) {
    return std::make_unique<DataPlane>(site, host, boot, agent.uplinks, agent.arrivals, agent.ledger,
                                       agent.events);
  });
}

}  // namespace heliostat
