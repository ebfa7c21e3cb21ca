#pragma once

#include "fabric/circuit.h"
#include "fabric/fabric.h"

namespace heliostat {

// A stage with the same effect, in the order that a schedule file keeps: by spine, and disconnects first. The
// order decides which ToR hears first, so a recording repeats its run only if the run had that order too.
Stage in_recorded_order(const Fabric& fabric, Stage stage);

}  // namespace heliostat
