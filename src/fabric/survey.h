// What follows from a fabric's settings, for an operator to judge them by.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fabric/fabric.h"

namespace heliostat {

struct FabricSurvey {
  // Over the pairs that have a static path. A large fabric is sampled.
  double mean_static_hops = 0;
  std::size_t most_static_hops = 0;

  std::size_t rotor_slots = 0;
  Duration rotor_cycle{};
  Rate rotor_rate;      // What one ToR's rotor uplinks carry between them.
  Bytes rotor_waiting;  // What waits for its slot at each ToR when evenly spread traffic fills them.

  // Those whose loss alone leaves some pair with no static or rotor path.
  std::vector<SpineId> critical_spines;
};

FabricSurvey survey(const Fabric& fabric);

// A warning, if a ToR's servers are slower than its uplinks together.
std::optional<std::string> limit_of_servers(const Fabric& fabric);

}  // namespace heliostat
