#include "fabric/growth.h"

#include <algorithm>

#include "fabric/cabling.h"

namespace heliostat {
namespace {

std::string describe_end(const FibreEnd& end) {
  return end.is_tor() ? fmt::format("ToR {}", end.tor)
                      : fmt::format("port {} of device {}", end.at.port, end.at.device);
}

// Returns how many fibres the present spines gain.
Result<std::size_t> check_fibres_kept(const Fabric& present, const Fabric& next) {
  std::size_t added = 0;
  for (const SpineId spine : present.spines(SpineKind::kDemandAware)) {
    const std::vector<Fibre> laid = fibres_of(present, spine);
    const std::vector<Fibre> planned = fibres_of(next, spine);
    const auto lost = std::ranges::find_if(
        laid, [&](const Fibre& fibre) { return !std::ranges::binary_search(planned, fibre); });
    if (lost != laid.end()) {
      return bad_input(
          "nothing was applied: a growth must keep every fibre, and the file lacks the one of spine {} from "
          "{} "
          "to {}. Keep each rack's spines. If a pattern has moved it, add the new fibres to the list that "
          "`heliostat fabric cabling` gives for the present file, and name that list as the cabling",
          spine, describe_end(lost->from), describe_end(lost->to));
    }
    added += planned.size() - laid.size();
  }
  return added;
}

Result<> check_speeds_kept(const Fabric& present, const Fabric& next) {
  for (const TorId tor : id_range<TorId>(0, present.tors)) {
    const RackClass& before = present.classes.of(tor);
    const RackClass& after = next.classes.of(tor);
    // A change of the whole fabric's speeds is one of a plain setting, which the leader names.
    if (present.circuit_rate(before) == present.circuit_rate(after) &&
        present.packet_speed(before) == present.packet_speed(after))
      continue;
    return bad_input(
        "nothing was applied: the file's classes change the speed of ToR {}. Make that edit by itself, with "
        "`heliostat cluster restart`",
        tor);
  }
  return {};
}

}  // namespace

Result<bool> check_growth(const Fabric& present, const Fabric& next) {
  if (next.tors < present.tors || next.demand_aware.spines < present.demand_aware.spines ||
      next.statics.spines != present.statics.spines || next.rotors.spines != present.rotors.spines ||
      next.packet.exists() != present.packet.exists())
    return false;
  const Result<> speeds_kept = check_speeds_kept(present, next);
  const Result<std::size_t> added = check_fibres_kept(present, next);
  if (!is_larger(next, present)) return speeds_kept && added.value_or(0) > 0;
  HELIO_TRY(speeds_kept);
  HELIO_TRY(added);
  return true;
}

Fabric without_cabling(Fabric fabric, std::size_t demand_aware_spines) {
  fabric.demand_aware.spines = demand_aware_spines;
  fabric.demand_aware.ports = 0;
  fabric.demand_aware.cabling = {};
  fabric.classes = {};
  return fabric;
}

}  // namespace heliostat
