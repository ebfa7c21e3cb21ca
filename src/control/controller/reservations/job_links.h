// The circuits that a job's pairs call for, before any spine is chosen.
#pragma once

#include <span>

#include "fabric/circuit.h"
#include "fabric/fabric.h"
#include "fabric/reservation.h"

namespace heliostat {

// On a duplex fabric it stands for both directions, and names the lower ToR first.
using JobLink = std::pair<TorId, TorId>;

// Of each duplex link, only the half that stands for it.
std::vector<Circuit> first_halves(const Fabric& fabric, std::span<const Circuit> circuits);
// The inverse. Sorted.
std::vector<Circuit> both_halves(const Fabric& fabric, std::vector<Circuit> links);
// The first halves of the circuits that `other` lacks. Both must be sorted.
std::vector<Circuit> links_only_in(const Fabric& fabric, std::span<const Circuit> one,
                                   std::span<const Circuit> other);

inline std::int64_t circuits_for(const Fabric& fabric, const ReservedPair& pair) {
  const Rate each = fabric.circuit_rate(pair.src, pair.dst);
  return (pair.rate + each - Rate(1)) / each;
}
// These two require sorted pairs. The first counts both halves of a duplex link. The second is sorted, and
// names each link as often as it is needed, but no more often than there are spines.
std::uint64_t circuits_for(const Fabric& fabric, std::span<const ReservedPair> pairs);
std::vector<JobLink> links_for(const Fabric& fabric, std::span<const ReservedPair> pairs);

}  // namespace heliostat
