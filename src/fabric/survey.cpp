#include "fabric/survey.h"

#include "base/random.h"
#include "fabric/cabling.h"
#include "fabric/key_units.h"
#include "fabric/rack_classes.h"
#include "fabric/static_router.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostPairs = 16384;

// Visits every ordered pair of a small fabric, and a sample of a large one's.
void sample_pairs(std::size_t tors, auto&& visit) {
  Random random(1);
  const std::size_t pairs = tors * tors;
  for (std::size_t turn = 0; turn < std::min(pairs, kMostPairs); ++turn) {
    const std::size_t pair = pairs <= kMostPairs ? turn : random.below(pairs);
    if (pair / tors != pair % tors) visit(TorId(pair / tors), TorId(pair % tors));
  }
}

void measure_static_paths(const Topology& topology, FabricSurvey& found) {
  StaticRouter router(topology);
  std::size_t routes = 0;
  std::size_t total_hops = 0;
  sample_pairs(topology.tors(), [&](TorId src, TorId dst) {
    const std::size_t hops = router.route(src, dst).size();
    routes += hops > 0 ? 1 : 0;
    total_hops += hops;
    found.most_static_hops = std::max(found.most_static_hops, hops);
  });
  if (routes > 0) found.mean_static_hops = static_cast<double>(total_hops) / static_cast<double>(routes);
}

EquipmentSurvey survey_equipment(const Fabric& fabric) {
  const Cabling cabling(fabric);
  const auto spines = fabric.spines(SpineKind::kDemandAware);
  EquipmentSurvey found{.devices = cabling.device_count(), .fewest_spines = spines.size()};
  for (const BundleId bundle : id_range<BundleId>(0, cabling.bundle_count()))
    found.fibres_between_devices += cabling.fibres(bundle).size();
  found.fibres = 2 * demand_aware_uplinks(fabric) + found.fibres_between_devices;

  std::size_t total_spines = 0;
  sample_pairs(fabric.tors, [&](TorId src, TorId dst) {
    const auto usable = static_cast<std::size_t>(
        std::ranges::count_if(spines, [&](SpineId spine) { return cabling.joins(spine, src, dst); }));
    ++found.pairs;
    found.pairs_with_no_spine += usable == 0 ? 1 : 0;
    found.fewest_spines = std::min(found.fewest_spines, usable);
    found.most_spines = std::max(found.most_spines, usable);
    total_spines += usable;
  });
  found.mean_spines = static_cast<double>(total_spines) / static_cast<double>(found.pairs);
  return found;
}

std::vector<SpineId> critical_spines(const Fabric& fabric, const Topology& topology) {
  std::vector<SpineId> critical;
  for (const SpineId spine : id_range<SpineId>(0, fabric.first_spine(SpineKind::kDemandAware))) {
    Outages outages{.spines = IdVector<SpineId, bool>(fabric.spine_count())};
    outages.spines[spine] = true;
    if (topology.unreachable_pairs(outages) > 0) critical.push_back(spine);
  }
  return critical;
}

}  // namespace

FabricSurvey survey(const Fabric& fabric) {
  const Topology topology(fabric);
  FabricSurvey found{.equipment = survey_equipment(fabric),
                     .cost = cost_of(fabric),
                     .critical_spines = critical_spines(fabric, topology)};
  measure_static_paths(topology, found);
  if (const RotorSpines& rotors = fabric.rotors; rotors.spines > 0) {
    found.rotor_slots = topology.rotor_slots();
    found.rotor_cycle = rotors.slot * static_cast<std::int64_t>(found.rotor_slots);
    found.rotor_rate = fabric.rotor_link() * static_cast<std::int64_t>(rotors.spines);
    found.rotor_waiting = found.rotor_rate * found.rotor_cycle / 2;
  }
  return found;
}

std::optional<std::string> limit_of_servers(const Fabric& fabric) {
  const Rate uplinks = fabric.most_of_any_rack([&](const RackClass& racks) {
    return fabric.static_and_rotor_rate() + fabric.packet_speed(racks) +
           fabric.circuit_rate(racks) * fabric.demand_aware_port_count(racks);
  });
  if (fabric.servers >= uplinks) return std::nullopt;
  return fmt::format("servers_gbps = {} limits {}, whose uplinks could carry {} Gb/s",
                     in_unit(fabric.servers.value, gbps(1).value),
                     fabric.classes.empty() ? "each ToR" : "the fastest ToRs",
                     in_unit(uplinks.value, gbps(1).value));
}

}  // namespace heliostat
