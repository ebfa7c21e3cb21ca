// Seeded fabrics and outages, and slow but plain searches to check the fast ones against.
#pragma once

#include <deque>

#include "base/random.h"
#include "fabric/topology.h"

namespace heliostat {

inline Fabric fabric_of(std::size_t tors, std::size_t statics, std::size_t rotors) {
  return {.tors = tors, .statics = {.spines = statics}, .rotors = {.spines = rotors}};
}

// Leaves about a third of the ports unconnected.
inline PortMap partial_matching(std::size_t tors, Random& random) {
  PortMap ports(tors);
  for (std::size_t src = 0; src < tors; ++src) ports[src] = TorId(src);
  random.shuffle(ports);
  for (std::size_t src = 0; src < tors; ++src) {
    if (ports[src].value == src || random.chance(0.3)) ports[src] = kNoTor;
  }
  return ports;
}

// Small, with generated or own matchings of each kind.
inline Fabric random_fabric(Random& random) {
  const std::size_t tors = 2 + random.below(60);
  Fabric fabric = fabric_of(tors, random.below(6), random.below(10));
  if (random.chance(0.3)) {
    fabric.statics.matchings.resize(fabric.statics.spines);
    for (PortMap& ports : fabric.statics.matchings) ports = partial_matching(tors, random);
  }
  if (random.chance(0.3)) {
    fabric.rotors.matchings.resize(fabric.rotors.spines, std::vector<PortMap>(1 + random.below(4)));
    for (PortMap& ports : fabric.rotors.matchings | std::views::join) ports = partial_matching(tors, random);
  }
  return fabric;
}

inline Outages no_outages(const Fabric& fabric) {
  return {IdVector<SpineId, bool>(fabric.switch_count()), IdVector<TorId, bool>(fabric.tors)};
}

inline Outages random_outages(const Fabric& fabric, Random& random) {
  Outages outages = no_outages(fabric);
  const double spine_share = random.fraction() * 0.8;
  const double tor_share = random.fraction() * 0.6;
  for (const SpineId spine : outages.spines.ids()) outages.spines[spine] = random.chance(spine_share);
  for (const TorId tor : outages.tors.ids()) outages.tors[tor] = random.chance(tor_share);
  return outages;
}

// Adds drained ToRs and ports, and broken links.
inline Outages random_outages_of_every_kind(const Fabric& fabric, Random& random) {
  Outages outages = random.chance(0.5) ? random_outages(fabric, random) : no_outages(fabric);
  const double share = random.fraction() * 0.3;
  for (const TorId tor : outages.tors.ids()) {
    outages.drains.set({.tor = tor}, random.chance(share));
    for (const SpineId spine : outages.spines.ids()) {
      if (random.chance(share / 2)) outages.drains.set({spine, tor}, true);
      if (random.chance(share / 2)) outages.links.add({spine, tor, tor.next()});
    }
  }
  return outages;
}

// Static hops from `src` to each ToR, or -1.
inline IdVector<TorId, int> static_distances(const Topology& topology, const Outages& outages, TorId src) {
  IdVector<TorId, int> hops(topology.tors(), -1);
  if (outages.down(src)) return hops;
  hops[src] = 0;
  for (std::deque<TorId> queue = {src}; !queue.empty(); queue.pop_front()) {
    if (queue.front() != src && outages.drains.has({.tor = queue.front()})) continue;
    for (const SpineId spine : topology.static_spines()) {
      const TorId next = topology.static_dst(spine, queue.front());
      if (next == kNoTor || outages.down(spine) || outages.down(next) || hops[next] >= 0) continue;
      if (outages.bars(spine, queue.front(), next)) continue;
      hops[next] = hops[queue.front()] + 1;
      queue.push_back(next);
    }
  }
  return hops;
}

}  // namespace heliostat
