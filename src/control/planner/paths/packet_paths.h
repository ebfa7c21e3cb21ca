#pragma once

#include "fabric/working_fabric.h"

namespace heliostat::planning {

// What the rotors, static spines and packet network offer each ToR, for the traffic that has no circuit.
struct PacketPaths {
  explicit PacketPaths(const WorkingFabric& working);

  // A sender turns to static spines only for what its rotors cannot take, so a receiver's static downlinks
  // may be no help. This is what its rotors cannot take of `received`, if every ToR has `rotor_room`, and
  // each of its senders has `sent` to place.
  static Rate rotor_overflow(Rate received, Rate sent, Rate rotor_room) {
    const Rate room = std::max(rotor_room, Rate());
    return (sent > room ? Rate(mul_div(received.value, room.value, sent.value)) : received) - room;
  }

  Rate rotors;
  Rate statics;
  Rate core_share;  // What each ToR gets of the packet network, if all send.
  Rate direct;      // Of `rotors`, the slots that lead straight to one other ToR. The rest take two hops.
  std::int64_t static_hops_percent;
};

}  // namespace heliostat::planning
