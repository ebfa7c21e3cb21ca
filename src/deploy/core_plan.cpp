#include "deploy/core_plan.h"

#include <algorithm>

#include "drivers/gnmi/devices_file.h"
#include "protocol/report_routes.h"

namespace heliostat {
namespace {

constexpr std::size_t kLeastHosts = 8;
constexpr std::size_t kTorsPerHost = 1024;
constexpr std::size_t kMostCoresPerHost = 6;
constexpr std::size_t kCrowdOfHosts = 128;  // More would fill the pool even at rest.
constexpr std::size_t kLeastSharedCores = 16;
constexpr Duration kWakeupPeriod = 250us;
constexpr Duration kBulkWakeupPeriod = 1ms;
constexpr std::size_t kBulkPercent = 48;  // Of the shared cores.
constexpr std::size_t kBulkPercentWithDevices = 40;
constexpr std::size_t kBulkPercentWithoutTraffic = 27;
constexpr std::size_t kLogCores = 2;  // Out of those.

bool is_large_and_all_here(const Cluster& cluster) {
  return cluster.site->layout.hosts >= kLeastHosts &&
         std::ranges::all_of(cluster.members, &Address::is_loopback, &Member::address);
}

bool is_switch_agent(const Fabric& fabric, NodeId node) {
  return node.role == Role::kSwitch && fabric.kind_of(SpineId(node.index)) == SpineKind::kDemandAware;
}

std::size_t bulk_percent(const Cluster& cluster, bool devices) {
  if (devices) return kBulkPercentWithDevices;
  return cluster.control_only ? kBulkPercentWithoutTraffic : kBulkPercent;
}

}  // namespace

Layout live_layout(std::size_t tors) {
  Layout layout = Layout::for_one_machine(tors);
  layout.hosts = std::min(layout.hosts, std::max(kLeastHosts, tors / kTorsPerHost));
  return layout;
}

// In order: a pool for what no retarget waits for; one for the logs; a core for each replica; one for the
// leader's planner; and the rest for the agents. Each ToR host's has a core, and the switches have the others
// if those are a third of them.
CoreShare cores_for(const Cluster& cluster, NodeId node, std::span<const int> cores) {
  const Fabric& fabric = cluster.site->fabric;
  const std::size_t hosts = cluster.site->layout.hosts;
  const std::size_t replicas = fabric.consensus.replicas;
  if (!is_large_and_all_here(cluster) || cores.size() < replicas + 1 + kLeastSharedCores ||
      cores.size() > kMostCoresPerHost * hosts || hosts > kCrowdOfHosts) {
    return {};
  }
  const auto range = [&](std::size_t first, std::size_t count = 1) {
    const std::span<const int> part = cores.subspan(first, count);
    return std::vector(part.begin(), part.end());
  };
  const bool devices = has_devices(cluster.folder);
  const std::size_t bulk = (cores.size() - replicas - 1) * bulk_percent(cluster, devices) / 100;
  const std::size_t first_agent = bulk + replicas + 1;
  const std::size_t agents = cores.size() - first_agent;
  CoreShare share{.loop = range(0, bulk - kLogCores), .bulk = range(0, bulk - kLogCores)};
  if (node.role == Role::kController) {
    share.loop = range(bulk + (node.index % replicas));
    share.helpers = range(bulk - kLogCores, kLogCores);
    share.planner = range(bulk + replicas);
  } else if (node.role == Role::kTor) {
    // An agent that drives many devices needs all of its core, so the hosts' agents stay in the pool.
    if (!devices || cluster.site->cabling.plain()) share.loop = range(first_agent + (node.index % agents));
  } else if (is_switch_agent(fabric, node)) {
    const std::size_t taken = 3 * hosts <= 2 * agents ? hosts : 0;
    const std::size_t rank = node.index - fabric.first_spine(SpineKind::kDemandAware);
    // The first spines have the most moves, so they share their cores with the last.
    const std::size_t there_and_back = 2 * (agents - taken);
    const std::size_t place = rank % there_and_back;
    share.loop = range(first_agent + taken + std::min(place, there_and_back - 1 - place));
    // In a burst the switches are busiest once the hosts have reported, so each may use a host's core too.
    if (taken > 0) share.loop.push_back(cores[first_agent + (rank % hosts)]);
    if (devices) {
      // Speaking gNMI triples a spine's work, so each gets a core.
      share.loop = share.bulk = range(first_agent + ((hosts + rank) % agents));
      // A spine's only device shares that core. Several would crowd it, so they take any but the replicas'.
      share.devices = share.loop;
      if (!cluster.site->cabling.plain()) {
        share.devices = range(0, bulk - kLogCores);
        std::ranges::copy(range(first_agent, agents), std::back_inserter(share.devices));
      }
    }
  }
  return share;
}

// A busy ToR agent wakes for each read of its counters anyway.
Duration wakeup_period(const Cluster& cluster, NodeId node) {
  const Fabric& fabric = cluster.site->fabric;
  const bool is_agent = node.role == Role::kTor || is_switch_agent(fabric, node);
  if (is_agent) return is_large_and_all_here(cluster) ? kWakeupPeriod : 0s;
  const bool is_bypassed = node.role == Role::kCollector && reports_to_leader(*cluster.site) &&
                           fabric.control.urgent_reports && !fabric.planner.plans_in_rounds();
  return node.role == Role::kSwitch || is_bypassed ? bulk_wakeup_period(cluster) : 0s;
}

Duration bulk_wakeup_period(const Cluster& cluster) {
  return is_large_and_all_here(cluster) ? kBulkWakeupPeriod : 0s;
}

Duration doze_period(const Cluster& cluster) {
  const ControlSettings& control = cluster.site->fabric.control;
  if (cluster.site->layout.hosts <= kCrowdOfHosts || !is_large_and_all_here(cluster)) return 0s;
  return std::min(control.heartbeat(), control.stale_after) / 4;
}

std::size_t working_bytes(const Site& site, NodeId node) {
  constexpr std::size_t kForAgentsPort = 3072;
  constexpr std::size_t kForReplicasPort = 448;
  constexpr std::size_t kMost = 64 << 20;  // Touching more would delay a restart.
  const std::size_t tors = site.fabric.tors;
  const std::size_t ports = tors * site.fabric.demand_aware.spines;
  if (node.role == Role::kController) return std::min(kForReplicasPort * ports, kMost);
  if (node.role == Role::kTor) return std::min(kForAgentsPort * ports / site.layout.hosts, kMost);
  return is_switch_agent(site.fabric, node) ? std::min(kForAgentsPort * tors, kMost) : 0;
}

}  // namespace heliostat
