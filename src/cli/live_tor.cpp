#include "cli/live_tor.h"

#include "agents/tor/tor_agent.h"
#include "drivers/linux/linux_driver.h"
#include "drivers/outside/outside_driver.h"
#include "emulation/data_plane/tor_host.h"
#include "runtime/system/clock.h"

namespace heliostat {

Result<std::unique_ptr<Node>> make_live_tor(const Cluster& cluster, HostId host, const Boot& boot) {
  const Site& site = *cluster.site;
  const RealTors tors = HELIO_TRY(load_tors(cluster.folder / kTorsFileName, site));
  if (tors.empty()) return make_tor_host(site, host, boot);
  const TorId self = site.layout.first_tor(host);
  if (!tors[self].socket.empty()) {
    AgentSocket socket = HELIO_TRY(AgentSocket::listen(tors[self].socket));
    return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) {
      return make_outside_driver(site, self, std::move(socket), agent.arrivals, boot.now);
    });
  }
  const StartLinuxDriver start = HELIO_TRY(open_linux_driver(site, tors, self, {clock_now}));
  return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) { return start(agent.arrivals); });
}

}  // namespace heliostat
