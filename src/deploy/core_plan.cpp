#include "deploy/core_plan.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kLeastSwitchCores = 4;
constexpr std::size_t kLeastHosts = 8;

}  // namespace

// In order: a core for each host, which the static and rotor spines share, as nothing waits on them; one for
// each replica; one for each collector; one for the leader's planner; the rest for demand-aware spines.
CoreShare cores_for(const Cluster& cluster, NodeId node, std::span<const int> cores) {
  const Fabric& fabric = cluster.site->fabric;
  const Layout& layout = cluster.site->layout;
  const std::size_t first_collector = layout.hosts + fabric.consensus.replicas;
  const std::size_t first_switch = first_collector + layout.collectors + 1;
  const bool all_here = std::ranges::all_of(cluster.members, &Address::is_loopback, &Member::address);
  if (!all_here || layout.hosts < kLeastHosts || cores.size() < first_switch + kLeastSwitchCores ||
      cores.size() > 3 * layout.hosts) {
    return {};
  }
  const auto range = [&](std::size_t first, std::size_t count = 1) {
    const std::span<const int> part = cores.subspan(first, count);
    return std::vector(part.begin(), part.end());
  };
  switch (node.role) {
    case Role::kTor:
      return {range(node.index)};
    case Role::kController:
      return {.loop = range(layout.hosts + (node.index % fabric.consensus.replicas)),
              .helpers = range(layout.hosts, fabric.consensus.replicas),
              .planner = range(first_switch - 1)};
    case Role::kCollector:
      return {range(first_collector + node.index)};
    case Role::kSwitch:
      if (fabric.kind_of(SpineId(node.index)) != SpineKind::kDemandAware)
        return {range(node.index % layout.hosts)};
      return {range(first_switch + (node.index % (cores.size() - first_switch)))};
    case Role::kClient: {  // A feeder on a host's core would wait behind the host that it has just woken.
      std::vector<int> shared = range(layout.hosts, fabric.consensus.replicas);
      std::ranges::copy(cores.subspan(first_switch), std::back_inserter(shared));
      return {shared};
    }
    case Role::kGateway:
      break;
  }
  return {};
}

}  // namespace heliostat
