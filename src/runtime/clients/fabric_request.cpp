#include "runtime/clients/fabric_request.h"

#include <map>

#include "fabric/absent_tors.h"
#include "fabric/fabric_file.h"
#include "fabric/growth.h"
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
  if (shares.size() == 1 || next.tors == present.fabric.tors) return {};
  const Site grown(without_cabling(next, present.fabric.demand_aware.spines),
                   grown_layout(present.layout, present.real_tors, next.tors));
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

// The leader has only checksums of these, so it cannot tell that a growth keeps every fibre. It is given the
// values that the file was checked against, and refuses if it has others.
std::vector<Setting> settings_of_growth(const Fabric& present, const Fabric& next) {
  const auto is_cabling = [](const Setting& each) {
    return each.name == "demand_aware.ports" || each.name == "demand_aware.cabling" ||
           each.name == kClassSetting;
  };
  const std::vector<Setting> checked_against = list_settings(present);
  std::vector<Setting> settings = list_settings(next);
  std::erase_if(settings, [](const Setting& each) { return each.name == kClassSetting; });
  for (Setting& each : settings) {
    if (is_cabling(each)) each.value = value_of(checked_against, each.name);
  }
  if (checked_against.back().name == kClassSetting) settings.push_back(checked_against.back());
  return settings;
}

}  // namespace

Result<ApplyFabric> fabric_request(const Cluster& cluster, const NextFabric& file, bool grows) {
  const Fabric& next = file.fabric;
  ApplyFabric request{
      .settings = grows ? settings_of_growth(cluster.site->fabric, next) : list_settings(next),
      .keeps_size = file.keeps_size};
  const DrainSet absent = absent_tors_of(next);
  const DrainSet absent_before = absent_tors_of(cluster.site->fabric);
  for (const Drain& part : absent.without(absent_before).parts)
    request.absences.push_back({part.tor->value, true});
  for (const Drain& part : absent_before.without(absent).parts)
    request.absences.push_back({part.tor->value, false});
  if (!grows || next.tors == cluster.site->fabric.tors) return request;
  HELIO_TRY(check_losses_after_growth(cluster, next));
  HELIO_TRY(check_budget_after_growth(cluster.site->fabric, next, cluster.packet_budget));
  const bool adds_absent = !absent.empty() && absent.parts.back().tor->value >= cluster.site->fabric.tors;
  if (adds_absent || !next.statics.matchings.empty() || !next.rotors.matchings.empty())
    request.fabric_file = to_toml(without_cabling(next, next.demand_aware.spines));
  return request;
}

Result<ApplyFabric> request_for_log_alone(const Cluster& cluster, const NextFabric& file) {
  const Site& site = *cluster.site;
  const Fabric& next = file.fabric;
  if (!HELIO_TRY(check_growth(site.fabric, next))) return fabric_request(cluster, file, /*grows=*/false);
  std::error_code ignored;
  const bool only_tors = next.tors > site.fabric.tors && next.spine_count() == site.fabric.spine_count();
  if (only_tors && !site.real_tors && !exists(cluster.folder / kDevicesFileName, ignored))
    return fabric_request(cluster, file, /*grows=*/true);
  return bad_input(
      "nothing was applied: only emulated ToRs, on emulated switches, can be added this way. For this "
      "growth, "
      "run `heliostat cluster grow` in the folder that `cluster init` or `up` wrote");
}

}  // namespace heliostat
