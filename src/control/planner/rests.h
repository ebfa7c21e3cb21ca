// What passes between the planner and the leader while removals are tried. See trials.h.
#pragma once

#include <memory>
#include <vector>

#include "fabric/circuit.h"
#include "fabric/overflow.h"

namespace heliostat {

struct RestList {
  std::uint64_t number = 0;       // Rises with each change.
  std::vector<Circuit> circuits;  // Sorted.
};

// Never changed, so that threads can share it. Null while the planner has no use for TrialNews.
using Rests = std::shared_ptr<const RestList>;

struct TrialNews {
  std::uint64_t number = 0;     // Of the list that the switches have been sent.
  std::vector<SpineId> behind;  // Those that have not said that all their circuits in it rest. Sorted.
  std::vector<SpineId> broken;  // Those whose circuits have been in use since the last news. Sorted.
  Duration word_age{};          // Of the oldest word of a switch that is not behind.
  Overflow overflow;            // Of the whole fabric.
  bool hosts_behind = false;    // Some host that reports has not said that it follows the present drains.
};

}  // namespace heliostat
