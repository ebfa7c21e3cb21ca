// One reader for each format. Each reads the whole of the intake's input file into it.
#pragma once

#include "experiment/trace/import/intake.h"

namespace heliostat {

// Flows between numbered hosts or racks, as simulators take them.
Result<> read_coflow(Intake& intake);
Result<> read_htsim(Intake& intake);
Result<> read_connections(Intake& intake);

// Flow records, from routers and switches.
Result<> read_nfdump(Intake& intake);
Result<> read_goflow2(Intake& intake);

}  // namespace heliostat
