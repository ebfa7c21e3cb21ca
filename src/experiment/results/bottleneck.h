// Where and when a rehearsal dropped its bytes.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "experiment/results/record/drop_log.h"

namespace heliostat {

struct Bottleneck {
  struct Rack {
    TorId tor;
    bool receiving = false;  // Most of what it dropped was on its way to it, or through it.
    double share = 0;        // Of all the drops.
  };

  Duration from{};
  Duration until{};
  double share = 0;         // Of all the drops, those in that time.
  std::vector<Rack> racks;  // The few that dropped most, worst first.
};

// Finds the shortest time with nine tenths of the drops, and the racks that dropped most. Empty if nothing
// was dropped.
std::optional<Bottleneck> bottleneck_of(DropLog drops);

}  // namespace heliostat
