#include "cli/live_tor.h"

#include "agents/tor/tor_agent.h"
#include "drivers/cluster_endpoints.h"
#include "drivers/linux/linux_driver.h"
#include "drivers/outside/outside_driver.h"
#include "emulation/host/counter_host.h"
#include "emulation/host/tor_host.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// For a cluster with no emulation whose real ToRs are not listed yet.
class TorsWithNoTraffic final : public TorDriver {
 public:
  explicit TorsWithNoTraffic(Bytes buffer) : buffer_(buffer) {}

  void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
  Time circuit_up(Time at, const Circuit& /*circuit*/, GrantId /*grant*/) override { return at; }
  void circuit_down(Time /*at*/, const Circuit& /*circuit*/) override {}
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }
  Time advance(Time /*now*/, Outbox& /*out*/) override { return kNever; }
  // Nothing has set the machine up to receive from circuits.
  [[nodiscard]] Intake intake(SpineId /*spine*/) const override {
    return Intake::nothing(InterfaceState::kUnlisted);
  }
  [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return buffer_; }

 private:
  Bytes buffer_;
};

}  // namespace

Result<std::unique_ptr<Node>> make_live_tor(const Cluster& cluster, HostId host, const Boot& boot) {
  const Site& site = *cluster.site;
  RealTors tors = HELIO_TRY(load_tors(cluster.folder / kTorsFileName, site));
  if (tors.empty() && cluster.control_only) return make_counter_host(site, host, boot);
  if (tors.empty() && site.layout.emulated()) return make_tor_host(site, host, boot, Timing::kReal);
  if (tors.empty()) {
    return std::make_unique<TorAgent>(site, host, boot, [&](const TorAgentParts& /*agent*/) {
      return std::make_unique<TorsWithNoTraffic>(site.fabric.buffer);
    });
  }
  const TorId self = site.layout.first_tor(host);
  if (!tors[self].socket.empty()) {
    AgentSocket socket = HELIO_TRY(AgentSocket::listen(tors[self].socket));
    return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) {
      return make_outside_driver(site, self, std::move(socket), agent.arrivals, boot);
    });
  }
  tors[self].new_endpoints = watch_cluster_endpoints(cluster);
  const StartLinuxDriver start = HELIO_TRY(open_linux_driver(site, tors, self, {clock_now}));
  return make_tor_agent(site, host, boot, [&](const TorAgentParts& agent) { return start(agent.arrivals); });
}

}  // namespace heliostat
