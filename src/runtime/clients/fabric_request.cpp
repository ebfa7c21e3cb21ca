#include "runtime/clients/fabric_request.h"

#include <map>

#include "fabric/absent_tors.h"
#include "fabric/fabric_file.h"
#include "runtime/cluster/budget_fit.h"
#include "runtime/cluster/equipment_files.h"

namespace heliostat {
namespace {

// A growth changes the wiring and each host's ToRs, and nothing else that a machine's loss could cost.
Result<> check_losses_after_growth(const Cluster& cluster, const Fabric& next) {
  const Site& present = *cluster.site;
  if (cluster.moves) cluster.moves->refresh();
  std::map<std::string, std::vector<NodeId>> shares;
  for (const NodeId id : cluster.working_nodes()) shares[cluster.present_address(id).host].push_back(id);
  // The leader refuses a change of spines.
  if (shares.size() == 1 || next.spine_count() != present.fabric.spine_count()) return {};
  Layout layout = present.layout;
  layout.tors = next.tors;
  const Site grown(next, layout);
  for (const auto& [machine, nodes] : shares) {
    if (grown.needs_for_paths(nodes) && !present.needs_for_paths(nodes)) {
      return bad_input(
          "nothing was applied: with {} ToRs, losing {} would leave some with no static or rotor path; "
          "change the wiring or the size, or spread the processes over more machines",
          next.tors, machine);
    }
  }
  return {};
}

}  // namespace

Result<ApplyFabric> fabric_request(const Cluster& cluster, const NextFabric& file) {
  const Fabric& next = file.fabric;
  ApplyFabric request{.settings = list_settings(next), .keeps_size = file.keeps_size};
  const DrainSet absent = absent_tors_of(next);
  const DrainSet absent_before = absent_tors_of(cluster.site->fabric);
  for (const Drain& part : absent.without(absent_before).parts)
    request.absences.push_back({part.tor->value, true});
  for (const Drain& part : absent_before.without(absent).parts)
    request.absences.push_back({part.tor->value, false});
  if (next.tors <= cluster.site->fabric.tors) return request;
  if (std::error_code ignored; !cluster.site->layout.emulated() ||
                               exists(cluster.folder / kTorsFileName, ignored) ||
                               exists(cluster.folder / kDevicesFileName, ignored))
    return bad_input("nothing was applied: only emulated ToRs can be added, on emulated switches");
  HELIO_TRY(check_losses_after_growth(cluster, next));
  HELIO_TRY(check_budget_after_growth(cluster.site->fabric, next, cluster.packet_budget));
  const bool adds_absent = !absent.empty() && absent.parts.back().tor->value >= cluster.site->fabric.tors;
  if (adds_absent || !next.statics.matchings.empty() || !next.rotors.matchings.empty())
    request.fabric_file = to_toml(next);
  return request;
}

}  // namespace heliostat
