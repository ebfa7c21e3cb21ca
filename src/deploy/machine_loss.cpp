#include "deploy/machine_loss.h"

#include <map>

#include "control/operator/health.h"
#include "protocol/generation.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

// Where gateways are divided, neither half can do the other's work.
Result<> check_halves_of_gateways(const std::string& machine, const std::vector<NodeId>& lost,
                                  const Cluster& cluster) {
  for (const Connections kind : {Connections::kOnlyControl, Connections::kWithoutControl}) {
    const GatewayRange half = gateways_for(cluster, kind);
    const auto held = static_cast<std::size_t>(std::ranges::count_if(lost, [&](NodeId id) {
      return id.role == Role::kGateway && id.index >= half.first && id.index < half.first + half.count;
    }));
    if (held == 0 || held < half.count) continue;
    return bad_input("losing {} would leave no gateway for {}; move one of gateways {} to {} elsewhere",
                     machine, kind == Connections::kOnlyControl ? "control" : "emulated traffic", half.first,
                     half.first + half.count - 1);
  }
  return {};
}

Result<> check_losing(const std::string& machine, const std::vector<NodeId>& lost, const Cluster& cluster) {
  const Site& site = *cluster.site;
  for (const Role role : {Role::kCollector, Role::kGateway}) {
    const auto held = static_cast<std::size_t>(std::ranges::count(lost, role, &NodeId::role));
    if (held > 0 && held == cluster.count(role)) {
      return bad_input("losing {0} would leave no {1}; {2}", machine, name_of(role),
                       held > 1 ? "use more machines" : fmt::format("give --{}s 2 or more", name_of(role)));
    }
  }
  HELIO_TRY(check_halves_of_gateways(machine, lost, cluster));
  const std::size_t switches = site.fabric.demand_aware.spines;
  const auto held = static_cast<std::size_t>(std::ranges::count_if(lost, [&](NodeId id) {
    return id.role == Role::kSwitch && site.fabric.kind_of(SpineId(id.index)) == SpineKind::kDemandAware;
  }));
  // A fabric's only one has to be somewhere. A forced resume needs more, but lost switches can then be moved.
  const std::size_t needed = switches_needed(switches, Token());
  if (held > 1 && switches - held < needed) {
    return bad_input(
        "losing {} would cost {} of the {} demand-aware switches, and {} must answer; use more machines",
        machine, held, switches, needed);
  }
  if (site.needs_for_paths(lost)) {
    return bad_input("losing {} would leave some ToRs with no static or rotor path; add machines or spines",
                     machine);
  }
  return {};
}

}  // namespace

Result<> check_voters_apart(const Roster& roster, ReplicaSet voters) {
  const std::string machine = machine_with_half_of(voters, roster.replica_machines());
  if (machine.empty()) return {};
  return bad_input(
      "losing {} would cost the controllers their majority; {}", machine,
      voters.size() < kVotersToSurviveOneLoss ? "set consensus.replicas to 3 or more" : "use more machines");
}

Result<> check_machine_losses(const Cluster& cluster) {
  HELIO_TRY(check_voters_apart(cluster, cluster.started_controllers()));
  std::map<std::string, std::vector<NodeId>> shares;
  for (const NodeId id : cluster.working_nodes()) shares[cluster.find(id)->address.host].push_back(id);
  for (const auto& [machine, nodes] : shares) HELIO_TRY(check_losing(machine, nodes, cluster));
  return {};
}

bool on_one_machine(const Roster& roster) {
  return std::ranges::all_of(roster.members, [&](const Member& member) {
    return member.address.host == roster.members.front().address.host;
  });
}

}  // namespace heliostat
