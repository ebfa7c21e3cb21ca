#include "emulation/link_model/rotor_solver.h"

#include <algorithm>

#include "emulation/link_model/exact_rotors.h"
#include "emulation/link_model/mean_rotors.h"
#include "emulation/link_model/no_rotors.h"

namespace heliostat {

// Means serve where each pair has many relays.
std::unique_ptr<RotorSolver> make_rotor_solver(const Fabric& fabric, const Topology& topology) {
  if (fabric.packet.exists() && fabric.rotors.spines + fabric.statics.spines == 0)
    return std::make_unique<NoRotors>(fabric);
  const bool many_relays =
      fabric.tors > kMostExactTors &&
      (topology.rotors_generated() || std::ranges::all_of(id_range<TorId>(0, fabric.tors), [&](TorId tor) {
         return 2 * rotor_peers(topology, tor).size() > fabric.tors;
       }));
  if (many_relays) return std::make_unique<MeanRotors>(fabric, topology);
  return std::make_unique<ExactRotors>(fabric, topology);
}

}  // namespace heliostat
