#pragma once

#include "fabric/fabric.h"

namespace heliostat::planning {

// What the rotors and static spines offer each ToR, for the traffic that has no circuit.
struct PacketPaths {
  explicit PacketPaths(const Fabric& fabric);

  Rate rotors;
  Rate statics;
  Rate direct;  // Of `rotors`, the slots that lead straight to one other ToR. The rest take two hops.
  std::int64_t static_hops_percent;
};

}  // namespace heliostat::planning
