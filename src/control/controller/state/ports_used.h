#pragma once

#include <bitset>
#include <vector>

#include "fabric/drain.h"
#include "fabric/fabric.h"
#include "fabric/schedule.h"

namespace heliostat {

// What a run of changes does with each port, so that a pin or a drain can be held against millions of them
// at once.
class PortsUsed {
 public:
  explicit PortsUsed(const Fabric& fabric)
      : tors_(fabric.tors),
        first_spine_(fabric.first_spine(SpineKind::kDemandAware)),
        spines_(fabric.demand_aware.spines),
        duplex_(fabric.demand_aware.duplex) {}

  // Requires demand-aware spines.
  void add(const ScheduleStep& step);
  void clear() {
    ports_.clear();
    blacked_out_.reset();
  }

  // Whether some change would displace the circuit.
  [[nodiscard]] bool displaces(const Circuit& circuit) const;
  [[nodiscard]] bool blacks_out(SpineId spine) const { return blacked_out_[spine.value]; }
  // Whether some step would take the circuit dark in either way, or the other half of its link.
  [[nodiscard]] bool disturbs(const Circuit& circuit) const {
    return blacks_out(circuit.spine) || displaces(circuit) ||
           (duplex_ && displaces({circuit.spine, circuit.dst, circuit.src}));
  }
  // Whether some change puts a circuit on the part, or for a device, on its spine.
  [[nodiscard]] bool uses(const Drain& part) const;

 private:
  // Each is the only peer that the port is given, or kAllTors if it is given several.
  struct Peers {
    std::optional<TorId> sends_to;
    std::optional<TorId> receives_from;
  };

  [[nodiscard]] std::size_t index_of(SpineId spine, TorId tor) const {
    return (spine.value - first_spine_) * tors_ + tor.value;
  }

  std::size_t tors_;
  std::size_t first_spine_;
  std::size_t spines_;
  bool duplex_;
  std::bitset<kMaxSpines> blacked_out_;
  std::vector<Peers> ports_;  // Empty until the first change.
};

}  // namespace heliostat
