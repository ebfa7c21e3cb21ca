// Rows to `*` in a fabric that lacks some racks. The engines spread such a row over every ToR.
#pragma once

#include "fabric/fabric.h"
#include "formats/trace.h"

namespace heliostat {

struct FittedTrace {
  Trace trace;
  bool reaches_absent_tors = false;  // Its rows to `*` are too many, or in its graph, so it is unchanged.
};

// Replaces each row to `*` by one for each other ToR that is present, unless all are. An absent ToR that the
// trace names is present.
Result<FittedTrace> spread_over_present_tors(const Trace& trace, const Fabric& fabric);

}  // namespace heliostat
