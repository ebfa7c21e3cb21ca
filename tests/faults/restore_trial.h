#pragma once

#include <string>

#include "faults/coverage.h"

namespace heliostat::faults {

// Under the usual faults, an operator makes requests and takes backups, loses every replica's disk, and
// follows the manual to restore them. The other trials' checks follow one log, so this one has its own.
// Returns what the seed broke, or nothing.
std::string run_restore_trial(std::uint64_t seed, bool verbose, Coverage& coverage);

}  // namespace heliostat::faults
