// What follows from a fabric's classes of racks, beyond what Fabric says about one ToR.
#pragma once

#include <vector>

#include "base/result.h"
#include "fabric/fabric.h"

namespace heliostat {

// The ToRs that have a port on a spine, in rising order.
std::vector<TorId> tors_on(const Fabric& fabric, SpineId spine);
std::size_t count_tors_on(const Fabric& fabric, SpineId spine);
// The demand-aware spines that a ToR has a port on, in rising order.
std::vector<SpineId> demand_aware_spines_of(const Fabric& fabric, TorId tor);
// How many ports all ToRs have on the demand-aware spines.
std::size_t demand_aware_uplinks(const Fabric& fabric);

// How many demand-aware spines both ToRs have a port on.
inline int shared_spines(const Fabric& fabric, TorId src, TorId dst) {
  if (fabric.classes.empty()) return static_cast<int>(fabric.demand_aware.spines);
  return (fabric.demand_aware_ports(src) & fabric.demand_aware_ports(dst)).size();
}
// Whether their classes leave two ToRs none of the demand-aware spines that the fabric has.
inline bool kept_apart(const Fabric& fabric, TorId src, TorId dst) {
  return fabric.demand_aware.spines > 0 && shared_spines(fabric, src, dst) == 0;
}

// Fails, and names the class, if the ToR has no port on the spine.
Result<> check_has_port(const Fabric& fabric, SpineId spine, TorId tor);

// What a ToR can send through the packet network's core when all do, unless its own link is slower. The core
// is shared evenly, and what slower links cannot use goes to the rest.
Rate sure_core_share(const Fabric& fabric);

// The first and last number of each run of spines that a class is cabled to.
std::vector<std::array<std::size_t, 2>> spine_ranges(const Fabric& fabric, const RackClass& racks);

}  // namespace heliostat
