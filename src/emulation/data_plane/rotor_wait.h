#pragma once

#include "protocol/node.h"

namespace heliostat {

inline Duration rotor_cycle(const Site& site) {
  return site.fabric.rotors.slot * static_cast<std::int64_t>(site.topology.rotor_slots());
}

// How long the last of a flow's bytes waits for a rotor slot, at its source or a relay, once the source is
// done with the flow at `end`. Outages are left out.
Duration rotor_wait(const Site& site, TorId src, TorId dst, Bytes size, Time end);

// Of bytes that come evenly, the part that comes when no rotor can start a packet.
Bytes while_rotors_are_dark(const Fabric& fabric, Bytes bytes);

// The mean wait for a rotor slot, where each peer has so many in a cycle, of bytes that come evenly and fill
// `load` thousandths of those slots.
Duration wait_at_source(const Site& site, std::int64_t slots, std::int64_t load);
// The mean wait of a pair's relayed bytes for their second slot. Outages are left out.
Duration wait_at_relay(const Site& site, TorId src, TorId dst);
// With many slots, all pairs wait about as long.
bool relay_waits_differ(const Site& site);

}  // namespace heliostat
