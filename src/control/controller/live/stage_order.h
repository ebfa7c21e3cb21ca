#pragma once

#include <algorithm>
#include <span>

#include "fabric/circuit.h"
#include "fabric/fabric.h"

namespace heliostat {

// A stage with the same effect, in the order that a schedule file keeps: by spine, and disconnects first. The
// order decides which ToR hears first, so a recording repeats its run only if the run had that order too.
Stage in_recorded_order(const Fabric& fabric, Stage stage);

// Calls `visit(spine, changes)` for each part of a stage in that order.
void for_each_spine(const Stage& stage, const auto& visit) {
  for (std::span<const Change> rest = stage.changes; !rest.empty();) {
    const SpineId spine = rest.front().spine;
    const auto end = std::ranges::upper_bound(rest, spine, {}, &Change::spine);
    visit(spine, std::span(rest.begin(), end));
    rest = {end, rest.end()};
  }
}

}  // namespace heliostat
