#pragma once

#include <span>
#include <vector>

#include "emulation/link_model/pair_rates.h"
#include "fabric/topology.h"

namespace heliostat {

// The rates into a fabric's packet network, which takes what rotors and static spines have left. A core that
// is too thin is shared evenly among the ToRs, and holds them back; a ToR's part is shared evenly among its
// queues. What is too much for a receiver's link is marked as lost, so that circuits may take it, but
// it is the receiver that drops it.
class PacketSolver {
 public:
  // The fabric outlives the solver.
  explicit PacketSolver(const Fabric& fabric) : fabric_(fabric), sent_to_(fabric.tors) {}

  void set_outages(const Outages& outages) { outages_ = outages; }
  // Fills in what these ToRs' demands get. Returns a measure of the work.
  std::size_t solve(std::span<const TorId> tors, Demands& demands);

 private:
  void find_losses(std::span<const TorId> tors, Demands& demands);

  const Fabric& fabric_;
  Outages outages_;
  std::vector<float> wanted_;  // By each of the ToRs.
  IdVector<TorId, float> sent_to_;
};

}  // namespace heliostat
