#include "deploy/placement.h"

#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <ranges>
#include <set>
#include <span>

#include "control/operator/health.h"
#include "deploy/machine_loss.h"
#include "fabric/toml_file.h"
#include "formats/text/fields.h"
#include "formats/text/line_reader.h"
#include "runtime/clients/presence.h"
#include "runtime/system/host_name.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr std::size_t kSpareControllers = 2;

using Machines = std::span<const std::string>;

constexpr std::size_t kMostMachines = 65536;
// Up to here a switch can serve every host directly, sooner than a gateway's extra hop would.
constexpr std::size_t kMostDirectHosts = 64;
// Up to here, machines are better spent on ToR hosts than on keeping processes apart.
constexpr std::size_t kLeastHostMachines = 48;

std::vector<NodeId> nodes_of(Role role, std::size_t first, std::size_t end) {
  std::vector<NodeId> nodes;
  for (std::size_t index = first; index < end; ++index)
    nodes.push_back({role, static_cast<std::uint32_t>(index)});
  return nodes;
}

std::vector<NodeId> switch_nodes(const Fabric& fabric, bool only_demand_aware) {
  if (!only_demand_aware) return nodes_of(Role::kSwitch, 0, fabric.switch_count());
  return nodes_of(Role::kSwitch, fabric.first_spine(SpineKind::kDemandAware), fabric.spine_count());
}

// Tiers of about the square root of the hosts give the processes above and below a similar number of peers.
std::size_t tier_size(std::size_t hosts, double factor) {
  return static_cast<std::size_t>(std::ceil(factor * std::sqrt(static_cast<double>(hosts))));
}

// Everything but controllers and ToR hosts. Those that retargets wait on come last, in a row.
std::vector<NodeId> core_nodes(const Fabric& fabric, std::size_t hosts, const PlacementOptions& options) {
  const std::size_t collectors =
      std::min(std::max<std::size_t>(hosts, 2), std::max<std::size_t>(4, tier_size(hosts, 0.7)));
  const std::size_t gateways = hosts > kMostDirectHosts ? tier_size(hosts, 1.5) : 0;
  std::vector<NodeId> nodes;
  for (const auto& group : {switch_nodes(fabric, options.no_emulation || options.control_only),
                            nodes_of(Role::kCollector, 0, options.collectors.value_or(collectors)),
                            nodes_of(Role::kGateway, 0, options.gateways.value_or(gateways))}) {
    nodes.insert(nodes.end(), group.begin(), group.end());
  }
  return nodes;
}

// The most hosts that leave a machine for each other process, unless those would be too few.
std::size_t hosts_for(const Fabric& fabric, std::size_t machines, const PlacementOptions& options) {
  std::size_t hosts = std::min(machines, fabric.tors);
  while (hosts > kLeastHostMachines && hosts + core_nodes(fabric, hosts, options).size() > machines) --hosts;
  return hosts;
}

// Neighbours in a list often share a rack. Steps of the golden ratio spread any run of the result evenly over
// the list, so each stretch of it gets its share of every role.
std::vector<std::string> scattered(Machines machines) {
  auto step = static_cast<std::size_t>(std::lround(static_cast<double>(machines.size()) / std::numbers::phi));
  while (std::gcd(step, machines.size()) != 1) ++step;
  std::vector<std::string> order(machines.size());
  for (std::size_t i = 0; i < order.size(); ++i) order[i] = machines[i * step % machines.size()];
  return order;
}

void deal(const std::vector<NodeId>& nodes, Machines machines, Roster& roster, bool spare = false) {
  for (std::size_t i = 0; i < nodes.size(); ++i)
    roster.members.push_back({.id = nodes[i], .address = {machines[i % machines.size()]}, .spare = spare});
}

Result<> number_ports(Roster& roster, std::int64_t first_port) {
  std::map<std::string, std::int64_t> used;
  for (Member& member : roster.members) {
    const std::int64_t port = first_port + 2 * used[member.address.host]++;
    if (port >= UINT16_MAX)
      return bad_input("{} needs more ports than there are from {}", member.address.host, first_port);
    member.address.port = static_cast<std::uint16_t>(port);
    member.http_port = static_cast<std::uint16_t>(port + 1);
  }
  return {};
}

std::string wildcard_for(const Roster& roster) {
  const auto all = [&](auto holds) { return std::ranges::all_of(roster.members, holds, &Member::address); };
  if (all([](const Address& address) { return address.is_loopback(); })) return "";
  return all([](const Address& address) { return address.is_ipv4(); }) ? "0.0.0.0"
                                                                       : std::string(kEveryAddress);
}

// On this machine, any that is free. On another, the next after those that the roster has there.
Result<std::uint16_t> another_port(const Roster& roster, const std::string& host) {
  std::set<std::uint16_t> used;
  for (const Member& member : roster.members) {
    if (member.address.host == host) used.insert({member.address.port, member.http_port});
  }
  if (host != kLoopback) {
    if (*used.rbegin() == UINT16_MAX) return bad_input("{} has no port left for another controller", host);
    return *used.rbegin() + 1;
  }
  std::uint16_t port = *used.begin();
  while (used.contains(port)) port = HELIO_TRY(reserve_port()).port;
  return port;
}

// `taken` counts each node's ports that are in use. Chance does not take both, so a process that holds them
// in silence counts as a paused one of this cluster.
// Only a spare may be running, and those that are leave `taken`.
Result<> check_not_running(const Cluster& cluster, std::map<NodeId, int>& taken) {
  const auto nodes = taken | std::views::keys;
  const auto found = HELIO_TRY(look_for(cluster, std::vector(nodes.begin(), nodes.end())));
  for (const auto& [id, presence] : found) {
    if (presence == Presence::kOtherCluster || (presence == Presence::kSilent && taken.at(id) < 2)) continue;
    if (cluster.find(id)->spare) {
      taken.erase(id);
      continue;
    }
    return failed(
        "nothing was started: {} {} on {}, but not from this folder. If `cluster serve --data` runs this "
        "cluster, the data here is out of date",
        id.name(), presence == Presence::kRunning ? "is running" : "seems to be running",
        cluster.find(id)->address.text());
  }
  return {};
}

}  // namespace

Result<Roster> with_replicas(Roster roster, std::size_t replicas) {
  std::map<std::string, std::size_t> controllers;
  for (const Member& member : roster.members)
    controllers[member.address.host] += member.id.role == Role::kController ? 1 : 0;
  const std::size_t places = std::min(kMaxReplicas, replicas + kSpareControllers);
  for (const NodeId id :
       nodes_of(Role::kController, std::min(places, roster.count(Role::kController)), places)) {
    auto& [host, count] =
        *std::ranges::min_element(controllers, {}, [](const auto& each) { return each.second; });
    ++count;
    Member& added = roster.members.emplace_back(Member{.id = id, .address = {host}});
    added.address.port = HELIO_TRY(another_port(roster, host));
    added.http_port = HELIO_TRY(another_port(roster, host));
  }
  for (Member& member : roster.members)
    member.spare = member.id.role == Role::kController && member.id.index >= replicas;
  std::ranges::sort(roster.members, {}, &Member::id);
  // With fewer machines or replicas, no placement would survive a loss.
  if (std::min(controllers.size(), replicas) >= kVotersToSurviveOneLoss) {
    if (const Result<> apart = check_voters_apart(roster, roster.started_controllers()); !apart)
      return bad_input("{}, or another number of replicas", apart.error().message);
  }
  return roster;
}

Result<LocalPlacement> place_locally(const Fabric& fabric, const Layout& layout, bool control_only) {
  const std::size_t replicas = fabric.consensus.replicas;
  const std::array here{std::string(kLoopback)};
  LocalPlacement placed{.roster = {.control_only = control_only}};
  deal(nodes_of(Role::kController, 0, replicas), here, placed.roster);
  deal(nodes_of(Role::kController, replicas, std::min(kMaxReplicas, replicas + kSpareControllers)), here,
       placed.roster, true);
  deal(nodes_of(Role::kCollector, 0, layout.collectors), here, placed.roster);
  deal(switch_nodes(fabric, control_only), here, placed.roster);
  deal(nodes_of(Role::kTor, 0, layout.hosts), here, placed.roster);
  raise_descriptor_limit();
  for (Member& member : placed.roster.members) {
    for (std::uint16_t* port : {&member.address.port, &member.http_port})
      *port = placed.ports.emplace_back(HELIO_TRY(reserve_port())).port;
  }
  return placed;
}

Result<std::vector<ReservedPort>> replace_lost_ports(Cluster& cluster) {
  constexpr std::uint16_t kFirstEphemeralPort = 32768;  // Lower ones were an operator's choice.
  raise_descriptor_limit();
  std::vector<ReservedPort> held;
  std::vector<std::pair<NodeId, std::uint16_t*>> lost;
  std::map<NodeId, int> taken;
  for (Member& member : cluster.members) {
    if (member.address.host != kLoopback) continue;
    for (std::uint16_t* port : {&member.address.port, &member.http_port}) {
      if (Result<ReservedPort> reserved = reserve_port({member.address.host, *port})) {
        held.push_back(std::move(*reserved));
      } else if (*port >= kFirstEphemeralPort) {
        lost.emplace_back(member.id, port);
        ++taken[member.id];
      }
    }
  }
  if (lost.empty()) return held;
  HELIO_TRY(check_not_running(cluster, taken));
  if (taken.empty()) return held;
  for (const auto& [id, port] : lost) {
    if (taken.contains(id)) *port = held.emplace_back(HELIO_TRY(reserve_port())).port;
  }
  HELIO_TRY(save_roster(cluster.folder, cluster));
  return held;
}

Result<std::vector<ReservedPort>> reserve_again(const Cluster& cluster) {
  raise_descriptor_limit();
  std::vector<ReservedPort> ports;
  for (const Member& member : cluster.members) {
    if (!member.address.is_loopback()) {
      return bad_input(
          "{} runs on {}; start a cluster of several machines with `heliostat cluster serve` on each",
          member.id.name(), member.address.host);
    }
    for (const std::uint16_t port : {member.address.port, member.http_port}) {
      Result<ReservedPort> reserved = reserve_port({member.address.host, port});
      if (reserved || !member.spare)
        ports.push_back(HELIO_TRY(std::move(reserved)));  // A spare may be running.
    }
  }
  return ports;
}

Result<Roster> place_on_machines(const Fabric& fabric, const std::vector<std::string>& listed,
                                 const PlacementOptions& options) {
  const std::vector<std::string> machines = scattered(listed);
  const std::size_t replicas = fabric.consensus.replicas;
  const std::size_t slots =
      std::min(kMaxReplicas, replicas + static_cast<std::size_t>(options.spare_controllers));
  // With machines to spare, the controllers get their own.
  const Machines workers = Machines(machines).subspan(machines.size() >= 3 * replicas ? replicas : 0);
  const std::size_t fitting = options.tor_hosts.value_or(hosts_for(fabric, workers.size(), options));
  std::vector<NodeId> core = core_nodes(fabric, fitting, options);
  // Machines too few for a tier of gateways take hosts after all.
  const std::size_t left = workers.size() - std::min(workers.size(), core.size());
  const std::size_t hosts = options.tor_hosts.value_or(std::min(std::max(fitting, left), fabric.tors));

  Roster roster{.packet_budget = options.packet_budget, .control_only = options.control_only};
  deal(nodes_of(Role::kController, 0, slots), machines, roster);
  for (Member& controller : roster.members) controller.spare = controller.id.index >= replicas;
  // Hosts that must share machines anyway keep off those of the other processes, which all of them wait on.
  const bool keeps_off = hosts > workers.size() && 2 * left >= workers.size();
  deal(nodes_of(Role::kTor, 0, hosts), keeps_off ? workers.first(left) : workers, roster);
  // From the other end, so that what retargets wait on gets the machines that have no host.
  std::ranges::reverse(core);
  deal(core, std::vector(workers.rbegin(), workers.rend()), roster);
  std::ranges::sort(roster.members, {}, &Member::id);
  roster.listen = wildcard_for(roster);
  // Loopback addresses stand in for machines, so they talk as machines do, and their packets can be counted.
  roster.local_sockets = !roster.listen.empty();
  for (const Role role : {Role::kTor, Role::kCollector, Role::kGateway}) {
    if (roster.count(role) > fabric.tors)
      return bad_input("{} processes of role {} are more than the {} ToRs", roster.count(role), name_of(role),
                       fabric.tors);
  }
  HELIO_TRY(number_ports(roster, options.first_port));

  Cluster planned{roster};
  planned.site = std::make_shared<const Site>(fabric, layout_of(roster, fabric));
  HELIO_TRY(check_machine_losses(planned));
  return roster;
}

Result<std::vector<std::string>> load_machines(const std::filesystem::path& path) {
  LineReader lines = HELIO_TRY(LineReader::open(path));
  std::vector<std::string> machines;
  std::set<std::string> seen;
  while (const std::optional<std::string_view> line = HELIO_TRY(lines.next())) {
    const std::string_view written = trim(line->substr(0, line->find('#')));
    if (written.empty()) continue;
    const Result<std::string> host = canonical_host(written);
    if (!host) return lines.error("{}", host.error().message);
    const std::string& name = *host;
    if (!seen.insert(name).second) return lines.error("{} is listed twice", name);
    if (seen.size() > kMostMachines) return lines.error("more than {} machines", kMostMachines);
    machines.push_back(name);
  }
  if (machines.empty()) return lines.error("lists no machines");
  return machines;
}

Result<> allow_for_distance(Fabric& fabric, const std::filesystem::path& fabric_file,
                            Duration leader_write_gap) {
  const TomlFile file =
      HELIO_TRY(fabric_file.empty() ? TomlFile::parse("", "") : TomlFile::load(fabric_file));
  const auto raise = [&](std::string_view section, std::string_view key, Duration& setting, Duration value) {
    if (!file.root()[section][key].present()) setting = std::max(setting, value);
  };
  raise("consensus", "election_timeout_ms", fabric.consensus.election_timeout, 70ms);
  raise("control", "stale_after_ms", fabric.control.stale_after, 100ms);
  raise("control", "stuck_after_ms", fabric.control.stuck_after, 60ms);
  raise("control", "batch_us", fabric.control.batch,
        std::clamp<Duration>(std::chrono::ceil<std::chrono::microseconds>(leader_write_gap), 500us, 100ms));
  return {};
}

}  // namespace heliostat
