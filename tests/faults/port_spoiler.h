#pragma once

#include "faults/scenario.h"
#include "protocol/node.h"

namespace heliostat::faults {

// Has a few ports flap or lose packets until the healing, by the messages that a faults file would cause.
class PortSpoiler : public Node {
 public:
  static constexpr NodeId kNode{Role::kClient, 691};

  PortSpoiler(const Fabric& fabric, const Boot& boot, Time heal_at)
      : random_(boot.incarnation.value), heal_at_(heal_at) {
    for (std::uint64_t count = 1 + random_.below(fabric.tors); count > 0; --count) {
      const Circuit circuit = draw_circuit(random_, fabric);
      flaps_[{circuit.spine, circuit.src}] = random_.chance(0.3);
    }
  }

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}

  // The repairs are repeated for a while, as a switch may be starting.
  Time tick(Time now, Outbox& out) override {
    for (const auto& [port, flaps] : flaps_) {
      PortFault fault{port.second};
      if (now < heal_at_ && flaps) fault.failed = random_.chance(0.4);
      if (now < heal_at_ && !flaps) fault.lost = PortFault::kAllLost / 5;
      out.send(node_of(port.first), fault);
    }
    return now < heal_at_ + 100ms ? now + random_.between(5ms, 30ms) : kNever;
  }

 private:
  Random random_;
  Time heal_at_;
  std::map<std::pair<SpineId, TorId>, bool> flaps_;  // The other ports here lose packets.
};

}  // namespace heliostat::faults
