// One reader for each format. Each reads the whole of the intake's input file into it.
#pragma once

#include "experiment/trace/import/intake.h"

namespace heliostat {

// Flows between numbered hosts or racks, as simulators take them.
Result<> read_coflow(ImportIntake& intake);
Result<> read_htsim(ImportIntake& intake);
Result<> read_connections(ImportIntake& intake);

// Training jobs, whose ranks compute and communicate.
Result<> read_aicb(ImportIntake& intake);
Result<> read_chakra(ImportIntake& intake);

// Flow records, from routers and switches.
Result<> read_nfdump(ImportIntake& intake);
Result<> read_goflow2(ImportIntake& intake);

}  // namespace heliostat
