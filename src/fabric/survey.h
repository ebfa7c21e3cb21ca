// What follows from a fabric's settings, for an operator to judge them by.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fabric/cost.h"
#include "fabric/fabric.h"

namespace heliostat {

// What the demand-aware spines are built of, and how well that joins the ToRs.
struct EquipmentSurvey {
  std::size_t devices = 0;
  std::size_t fibres = 0;
  std::size_t fibres_between_devices = 0;

  // How many spines could give a pair a circuit, over the `pairs` that were looked at.
  std::size_t pairs = 0;
  std::size_t pairs_with_no_spine = 0;
  std::size_t fewest_spines = 0;
  double mean_spines = 0;
  std::size_t most_spines = 0;
};

struct FabricSurvey {
  // Over the pairs that have a static path. A large fabric is sampled.
  double mean_static_hops = 0;
  std::size_t most_static_hops = 0;

  std::size_t rotor_slots = 0;
  Duration rotor_cycle{};
  Rate rotor_rate;      // What one ToR's rotor uplinks carry between them.
  Bytes rotor_waiting;  // What waits for its slot at each ToR when evenly spread traffic fills them.

  EquipmentSurvey equipment;
  FabricCost cost;

  // Those whose loss alone leaves some pair with no static or rotor path.
  std::vector<SpineId> critical_spines;
};

FabricSurvey survey(const Fabric& fabric);

// A warning, if a ToR's servers are slower than its uplinks together.
std::optional<std::string> limit_of_servers(const Fabric& fabric);

}  // namespace heliostat
