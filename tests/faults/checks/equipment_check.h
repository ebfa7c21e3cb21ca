#pragma once

#include "faults/checks/history.h"
#include "faults/coverage.h"

namespace heliostat::faults {

// The controller asks only for what the equipment can carry: after every stage each circuit has its ports,
// each duplex link is whole and no bundle holds more circuits than it has fibres, and no prepare names half
// of a link. EpochCheck shows that commands are those stages, and Devices that the agent keeps to the light.
class EquipmentCheck : public Witness {
 public:
  EquipmentCheck(const Site& site, const History& history, Coverage& coverage)
      : site_(site), history_(history), coverage_(coverage) {}

  void sent(Time now, Life from, NodeId to, const Message& message) override;

 private:
  void check_wiring(const Wiring& wiring);
  void count_displaced(const Wiring& before, const Stage& stage);

  const Site& site_;
  const History& history_;
  Coverage& coverage_;
  Epoch checked_;
};

}  // namespace heliostat::faults
