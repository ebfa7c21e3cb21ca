#pragma once

#include "faults/coverage.h"
#include "faults/violation.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Relayed bytes never loop: each circuit that they cross starts at their source or ends at their receiver.
class RelayCheck : public Witness {
 public:
  explicit RelayCheck(Coverage& coverage) : coverage_(coverage) {}

  void sent(Time /*now*/, Life from, NodeId to, const Message& message) override {
    const auto* frames = std::get_if<Frames>(&message);
    if (frames == nullptr || to.role != Role::kSwitch) return;
    for (const CircuitFrame& frame : frames->traffic.circuit_frames) {
      const CircuitTransit& transit = frame.transit;
      if (!transit.exists()) continue;
      const bool is_last = frame.dst == transit.receiver;
      require(frame.src != transit.receiver && (is_last || frame.src == transit.src), Check::kRelays,
              "{} sent bytes of {}->{} over the circuit {}->{}", from.node, transit.src, transit.receiver,
              frame.src, frame.dst);
      ++coverage_.rare[is_last ? Rare::kLastHop : Rare::kFirstHop];
    }
  }

 private:
  Coverage& coverage_;
};

}  // namespace heliostat::faults
