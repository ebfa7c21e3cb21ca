// Where and when a rehearsal dropped its bytes.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "experiment/results/summary.h"

namespace heliostat {

struct Bottleneck {
  struct Rack {
    TorId tor;
    bool receiving = false;  // Most of what it dropped was on its way to it, or through it.
    double share = 0;        // Of the rehearsal's drops.
  };

  Duration from{};
  Duration until{};
  double share = 0;         // Of the drops, those in that time.
  std::vector<Rack> racks;  // The few that dropped most, worst first.
};

// Removes the `charts` from a summary that has them, and finds in them the shortest time with nine tenths of
// the drops after `counted_from`. Empty if there were none.
std::optional<Bottleneck> take_bottleneck(Json& summary, Duration counted_from = 0s);

}  // namespace heliostat
