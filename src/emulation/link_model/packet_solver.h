#pragma once

#include <span>
#include <vector>

#include "emulation/link_model/pair_rates.h"
#include "fabric/installed_tors.h"
#include "fabric/topology.h"

namespace heliostat {

// The rates into a fabric's packet network, which takes what rotors and static spines have left, and then
// what their relays have no room for. A core that is too thin is shared evenly among the ToRs, and holds them
// back; a ToR's part is shared evenly among its queues. What is too much for a receiver's link is marked as
// lost, so that circuits may take it, but it is the receiver that drops it.
class PacketSolver {
 public:
  // The fabric outlives the solver.
  explicit PacketSolver(const Fabric& fabric)
      : fabric_(fabric), sent_to_(fabric.tors), lost_share_(fabric.tors), asked_to_(fabric.tors) {}

  void set_outages(const Outages& outages, const InstalledTors& installed) {
    outages_ = outages;
    spread_over_ = static_cast<float>(installed.ids().size());
  }
  // Fills in what these ToRs' demands get, once the others have all that they offer. Returns a measure of the
  // work.
  std::size_t solve(std::span<const TorId> tors, const LeftOut& others, Demands& demands);
  // After that, moves what full relays would drop or refuse into the room that is left, and lowers the losses
  // by as much. Returns a measure of the work.
  std::size_t take_losses(std::span<const TorId> tors, Demands& demands, UnsharedLosses& unshared);

 private:
  [[nodiscard]] bool works() const;
  [[nodiscard]] float link_of(TorId tor) const { return in_mbps(fabric_.packet_speed(tor)); }
  // What the other ToRs leave of it.
  [[nodiscard]] float core() const {
    return (in_mbps(fabric_.core_share()) * static_cast<float>(fabric_.tors)) - others_.streams;
  }
  void share_out(std::span<const TorId> tors, const Demands& demands, const UnsharedLosses& unshared);
  [[nodiscard]] float to_leave_rotors(const PairRates& demand) const;
  // Sets `sent_to_` and `asked_to_`, and returns what the core has left.
  float survey(std::span<const TorId> tors, const Demands& demands);
  void find_losses(std::span<const TorId> tors, Demands& demands);

  const Fabric& fabric_;
  Outages outages_;
  LeftOut others_;
  float spread_over_ = static_cast<float>(fabric_.tors);
  std::vector<float> wanted_;  // By each of the ToRs.
  IdVector<TorId, float> sent_to_;
  IdVector<TorId, float> lost_share_;  // Of the streams that rotors relay to each ToR, its unshared losses.
  IdVector<TorId, float> asked_to_;
};

}  // namespace heliostat
