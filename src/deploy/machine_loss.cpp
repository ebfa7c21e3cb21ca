#include "deploy/machine_loss.h"

#include <map>

#include "control/operator/health.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

Result<> check_losing(const std::string& machine, const std::vector<NodeId>& lost, const Roster& roster,
                      const Site& site) {
  for (const Role role : {Role::kCollector, Role::kGateway}) {
    const auto held = static_cast<std::size_t>(std::ranges::count(lost, role, &NodeId::role));
    if (held > 0 && held == roster.count(role)) {
      return bad_input("losing {0} would leave no {1}; {2}", machine, name_of(role),
                       held > 1 ? "use more machines" : fmt::format("give --{}s 2 or more", name_of(role)));
    }
  }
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

Result<> check_machine_losses(const Roster& roster, const Site& site) {
  HELIO_TRY(check_voters_apart(roster, roster.started_controllers()));
  std::map<std::string, std::vector<NodeId>> shares;
  for (const NodeId id : roster.working_nodes()) shares[roster.find(id)->address.host].push_back(id);
  for (const auto& [machine, nodes] : shares) HELIO_TRY(check_losing(machine, nodes, roster, site));
  return {};
}

bool on_one_machine(const Roster& roster) {
  return std::ranges::all_of(roster.members, [&](const Member& member) {
    return member.address.host == roster.members.front().address.host;
  });
}

}  // namespace heliostat
