#include "fabric/survey.h"

#include "base/random.h"
#include "fabric/key_units.h"
#include "fabric/static_router.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostPairs = 16384;

void measure_static_paths(const Topology& topology, FabricSurvey& found) {
  StaticRouter router(topology);
  Random random(1);
  const std::size_t pairs = topology.tors() * topology.tors();
  std::size_t routes = 0;
  std::size_t total_hops = 0;
  for (std::size_t turn = 0; turn < std::min(pairs, kMostPairs); ++turn) {
    const std::size_t pair = pairs <= kMostPairs ? turn : random.below(pairs);
    const std::size_t hops =
        router.route(TorId(pair / topology.tors()), TorId(pair % topology.tors())).size();
    routes += hops > 0 ? 1 : 0;
    total_hops += hops;
    found.most_static_hops = std::max(found.most_static_hops, hops);
  }
  if (routes > 0) found.mean_static_hops = static_cast<double>(total_hops) / static_cast<double>(routes);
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
  FabricSurvey found{.critical_spines = critical_spines(fabric, topology)};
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
  const auto rotors = static_cast<std::int64_t>(fabric.rotors.spines);
  const Rate uplinks =
      fabric.rotor_link() * rotors + fabric.link * (static_cast<std::int64_t>(fabric.spine_count()) - rotors);
  if (fabric.servers >= uplinks) return std::nullopt;
  return fmt::format("servers_gbps = {} limits each ToR, whose uplinks could carry {} Gb/s",
                     in_unit(fabric.servers.value, gbps(1).value), in_unit(uplinks.value, gbps(1).value));
}

}  // namespace heliostat
