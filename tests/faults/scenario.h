// The small fabric and the traffic that a seed stands for.
#pragma once

#include <vector>

#include "base/random.h"
#include "fabric/circuit.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "formats/trace.h"

namespace heliostat::faults {

// From the first boot. Traffic starts, then faults strike until everything is healed and traffic ends.
inline constexpr Duration kTrafficStarts = 20ms;
inline constexpr Duration kHealing = 500ms;

// The controllers beyond those of the first membership are for an operator to add.
struct Staffing {
  std::size_t controllers = 0;
  // The operator keeps trying to add them all, which would more than double the voters.
  bool outgrows = false;
  bool forced = false;  // A resume is forced, and that is the only change of members.
};

// Leases and timeouts are short, so that many of them pass within a seed.
Fabric draw_fabric(Random& random);
// Makes its circuits duplex, its spines several devices each, or both. Bundles are often too small for the
// demand.
void draw_equipment(Random& random, Fabric& fabric);
// Adds one, mostly in place of the static and rotor spines.
void draw_packet_network(Random& random, Fabric& fabric);
// Gives some racks only some demand-aware spines, or none, and speeds of their own. It comes after
// draw_packet_network(), and before draw_equipment().
void draw_classes(Random& random, Fabric& fabric);
// If the cluster outgrows its first members, this draws their number again.
Staffing draw_staffing(Random& random, bool outgrows, Fabric& fabric);
Layout draw_layout(Random& random, const Fabric& fabric);
// Adds spells in which one ToR sends, or is sent, more than it can carry without other pairs' circuits.
void add_overloads(Random& random, const Fabric& fabric, std::vector<TraceRow>& rows);
// Hot spots that come and go, over a background of spread traffic and flows. They are `haste` times as many,
// and as brief.
std::vector<TraceRow> draw_traffic(Random& random, const Fabric& fabric, int haste = 1);

inline bool has_both_ports(const Fabric& fabric, const Circuit& circuit) {
  return fabric.has_port(circuit.spine, circuit.src) && fabric.has_port(circuit.spine, circuit.dst);
}

// Two different ToRs.
std::pair<TorId, TorId> draw_pair(Random& random, const Fabric& fabric);

const auto& draw_from(Random& random, const std::ranges::random_access_range auto& items) {
  return *(std::ranges::begin(items) + static_cast<std::ptrdiff_t>(random.below(std::ranges::size(items))));
}

}  // namespace heliostat::faults
