#pragma once

#include "protocol/node.h"

namespace heliostat {

inline Duration rotor_cycle(const Site& site) {
  return site.fabric.rotors.slot * static_cast<std::int64_t>(site.topology.rotor_slots());
}

// How long the last of a flow's bytes waits for a rotor slot, at its source or a relay, once the source is
// done with the flow at `end`. Outages are left out.
Duration rotor_wait(const Site& site, TorId src, TorId dst, Bytes size, Time end);

}  // namespace heliostat
