#include "tor/tor_host.h"

#include "tor/data_plane/data_plane.h"
#include "tor/tor_agent.h"

namespace heliostat {

std::unique_ptr<Node> make_tor_host(const Site& site, HostId host, const Boot& boot) {
  return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) {
    return std::make_unique<DataPlane>(site, host, boot, agent.uplinks, agent.arrivals, agent.ledger,
                                       agent.events);
  });
}

}  // namespace heliostat
