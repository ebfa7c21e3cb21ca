#include "live/ops/core_plan.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kLeastSwitchCores = 4;
constexpr std::size_t kLeastHosts = 8;

}  // namespace

// In order: a core for each host, which the static and rotor spines share, as nothing waits on them; as
// many as there are replicas, which they share, as only the leader is busy; a core for each collector; one
// left for clients and the kernel; the rest for demand-aware spines.
std::vector<int> cores_for(const Cluster& cluster, NodeId node, std::span<const int> cores) {
  const Fabric& fabric = cluster.site->fabric;
  const Layout& layout = cluster.site->layout;
  const std::size_t first_collector = layout.hosts + fabric.consensus.replicas;
  const std::size_t first_switch = first_collector + layout.collectors + 1;
  const bool all_here = std::ranges::all_of(cluster.members, &Address::is_loopback, &Member::address);
  if (!all_here || layout.hosts < kLeastHosts || cores.size() < first_switch + kLeastSwitchCores ||
      cores.size() > 3 * layout.hosts) {
    return {};
  }
  switch (node.role) {
    case Role::kTor:
      return {cores[node.index]};
    case Role::kController:
      return {cores.begin() + static_cast<std::ptrdiff_t>(layout.hosts),
              cores.begin() + static_cast<std::ptrdiff_t>(first_collector)};
    case Role::kCollector:
      return {cores[first_collector + node.index]};
    case Role::kSwitch:
      if (fabric.kind_of(SpineId(node.index)) != SpineKind::kDemandAware)
        return {cores[node.index % layout.hosts]};
      return {cores[first_switch + (node.index % (cores.size() - first_switch))]};
    case Role::kClient:  // A feeder on a host's core would wait behind the host that it has just woken.
      return {cores.begin() + static_cast<std::ptrdiff_t>(first_switch - 1), cores.end()};
    case Role::kGateway:
      break;
  }
  return {};
}

}  // namespace heliostat
