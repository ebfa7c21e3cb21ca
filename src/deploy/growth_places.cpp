#include "deploy/growth_places.h"

#include <algorithm>
#include <map>
#include <set>

#include "deploy/machine_loss.h"
#include "fabric/growth.h"
#include "runtime/cluster/budget_fit.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

// Adds members to a roster, on ports that it does not use yet.
class GrowingRoster {
 public:
  explicit GrowingRoster(const Roster& roster) : placed_{.roster = roster} {
    for (const Member& member : roster.members) {
      Machine& machine = machines_[member.address.host];
      ++machine.processes;
      machine.ports.insert({member.address.port, member.http_port});
      first_port_ = std::min(first_port_, member.address.port);
    }
  }

  [[nodiscard]] std::size_t processes_on(const std::string& host) const {
    const auto found = machines_.find(host);
    return found == machines_.end() ? 0 : found->second.processes;
  }

  Result<> add(NodeId id, const std::string& host) {
    Member member{.id = id, .address = {host}};
    member.address.port = HELIO_TRY(take_port(host));
    member.http_port = HELIO_TRY(take_port(host));
    ++machines_[host].processes;
    placed_.roster.members.push_back(std::move(member));
    return {};
  }

  LocalPlacement finish() {
    std::ranges::sort(placed_.roster.members, {}, &Member::id);
    return std::move(placed_);
  }

 private:
  struct Machine {
    std::size_t processes = 0;
    std::set<std::uint16_t> ports;
  };

  Result<std::uint16_t> take_port(const std::string& host) {
    std::set<std::uint16_t>& used = machines_[host].ports;
    while (host == kLoopback) {
      const std::uint16_t port = placed_.ports.emplace_back(HELIO_TRY(reserve_port())).port;
      if (used.insert(port).second) return port;
    }
    if (used.contains(UINT16_MAX)) return bad_input("{} has no port left for another process", host);
    return *used.insert(used.empty() ? first_port_ : *used.rbegin() + 1).first;
  }

  LocalPlacement placed_;
  std::map<std::string, Machine> machines_;
  std::uint16_t first_port_ = UINT16_MAX;
};

std::vector<std::string> machines_with(const Roster& roster, Role role) {
  std::set<std::string> machines;
  for (const Member& member : roster.members) {
    if (member.id.role == role) machines.insert(member.address.host);
  }
  return {machines.begin(), machines.end()};
}

Result<> place_new_hosts(const Cluster& cluster, std::size_t added, std::vector<std::string> machines,
                         GrowingRoster& grown) {
  if (machines.empty() && (cluster.control_only || on_one_machine(cluster))) {
    machines = machines_with(cluster, Role::kTor);
  } else if (machines.size() < added && !cluster.control_only) {
    return bad_input(
        "each of the {} new ToRs runs an agent of its own, and {} machines are named. List their addresses, "
        "in "
        "the ToRs' order, in the file for --hosts",
        added, machines.size());
  }
  for (std::size_t index = 0; index < added; ++index) {
    const HostId host(cluster.count(Role::kTor) + index);
    HELIO_TRY(grown.add(node_of(host), machines[index % machines.size()]));
  }
  return {};
}

// Each goes where the fewest switches of its kind are, and of those machines to the least busy.
Result<> place_new_switches(const Cluster& cluster, const Fabric& next, std::vector<std::string> machines,
                            GrowingRoster& grown) {
  const Fabric& present = cluster.site->fabric;
  if (next.spine_count() == present.spine_count()) return {};
  const std::size_t end = cluster.site->layout.emulated() ? next.switch_count() : next.spine_count();
  const Role beside = cluster.count(Role::kSwitch) > 0 ? Role::kSwitch : Role::kCollector;
  for (const Role role : {beside, Role::kController})
    std::ranges::copy(machines_with(cluster, role), std::back_inserter(machines));
  std::map<std::pair<SpineKind, std::string>, std::size_t> switches;
  for (const SpineId spine : id_range<SpineId>(next.first_spine(SpineKind::kDemandAware), end)) {
    const SpineKind kind = next.kind_of(spine);
    // The switches of an emulated packet network come last, so their processes become those of new spines.
    if (const Member* member = cluster.find(node_of(spine))) {
      ++switches[{kind, member->address.host}];
      continue;
    }
    const std::string& host = *std::ranges::min_element(machines, {}, [&](const std::string& machine) {
      return std::pair(switches[{kind, machine}], grown.processes_on(machine));
    });
    ++switches[{kind, host}];
    HELIO_TRY(grown.add(node_of(spine), host));
  }
  return {};
}

Result<> check_reachable(const Roster& roster, const std::vector<std::string>& machines) {
  const bool all_local = std::ranges::all_of(roster.members, &Address::is_loopback, &Member::address);
  for (const std::string& machine : machines) {
    const Address address{machine};
    if (all_local && !address.is_loopback())
      return bad_input("{} could not reach the cluster, whose processes are on loopback addresses", machine);
    if (!all_local && address.is_loopback())
      return bad_input("{} is a loopback address, which the other machines could not reach", machine);
  }
  return {};
}

Result<> check_no_worse(const Cluster& present, const Cluster& grown) {
  if (check_machine_losses(present)) HELIO_TRY(check_machine_losses(grown));
  if (check_budget(present.site->fabric, budget_of(present)))
    HELIO_TRY(check_budget(grown.site->fabric, budget_of(grown)));
  return {};
}

}  // namespace

Cluster with_files(const Cluster& cluster, Fabric fabric, Roster roster) {
  Cluster changed = cluster;
  const Layout layout = layout_of(roster, fabric);
  static_cast<Roster&>(changed) = std::move(roster);
  auto site = std::make_shared<Site>(std::move(fabric), layout);
  site->real_tors = cluster.site->real_tors;
  site->packet_budget = changed.packet_budget;
  changed.site = std::move(site);
  return changed;
}

Result<LocalPlacement> place_growth(const Cluster& cluster, const Fabric& next,
                                    const std::vector<std::string>& machines) {
  HELIO_TRY(check_reachable(cluster, machines));
  const Layout& layout = cluster.site->layout;
  const std::size_t hosts = grown_layout(layout, cluster.site->real_tors, next.tors).hosts - layout.hosts;
  const auto rest = machines.begin() + static_cast<std::ptrdiff_t>(std::min(hosts, machines.size()));
  GrowingRoster grown(cluster);
  if (hosts > 0) HELIO_TRY(place_new_hosts(cluster, hosts, {machines.begin(), rest}, grown));
  HELIO_TRY(place_new_switches(cluster, next, {rest, machines.end()}, grown));
  for (const std::string& machine : machines) {
    if (grown.processes_on(machine) > 0) continue;
    return bad_input(
        "the growth adds no process for {}. Only new spines and new real ToRs need any, so take it off the "
        "list",
        machine);
  }
  LocalPlacement placed = grown.finish();
  const auto is_ipv4 = [](const std::string& machine) { return Address{machine}.is_ipv4(); };
  if (cluster.listen == "0.0.0.0" && !std::ranges::all_of(machines, is_ipv4))
    placed.roster.listen = kEveryAddress;
  HELIO_TRY(check_no_worse(cluster, with_files(cluster, next, placed.roster)));
  return placed;
}

}  // namespace heliostat
