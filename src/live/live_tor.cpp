#include "live/live_tor.h"

#include "drivers/linux/linux_driver.h"
#include "live/system/clock.h"
#include "tor/tor_agent.h"
#include "tor/tor_host.h"

namespace heliostat {

Result<std::unique_ptr<Node>> make_live_tor(const Cluster& cluster, HostId host, const Boot& boot) {
  const Site& site = *cluster.site;
  const LinuxTors tors = HELIO_TRY(load_linux_tors(cluster.folder / kTorsFileName, site));
  if (tors.empty()) return make_tor_host(site, host, boot);
  const TorId self = site.layout.first_tor(host);
  const StartLinuxDriver start = HELIO_TRY(open_linux_driver(site, tors, self, clock_now));
  return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) { return start(agent.arrivals); });
}

}  // namespace heliostat
