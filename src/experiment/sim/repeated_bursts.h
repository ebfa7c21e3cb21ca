#pragma once

#include "fabric/fabric.h"
#include "formats/trace.h"

namespace heliostat {

// Whether the forecaster might learn to light a circuit ahead of some pair's bursts. It errs toward yes.
bool has_repeated_bursts(const Trace& trace, const Fabric& fabric);

}  // namespace heliostat
