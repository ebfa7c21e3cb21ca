#pragma once

#include "control/planner/policy/strategy.h"

namespace heliostat::planning {

// Leaves the wiring to the operator.
class NoStrategy final : public Strategy {
 public:
  bool draft(Effort& /*effort*/) override { return false; }
  [[nodiscard]] std::string why_waiting(Time /*now*/, TorPair /*pair*/) const override {
    return "The policy is none, so only schedules and pins make circuits.";
  }
};

}  // namespace heliostat::planning
