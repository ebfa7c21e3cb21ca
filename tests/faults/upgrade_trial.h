#pragma once

#include <string>

#include "faults/coverage.h"

namespace heliostat::faults {

// Under the usual faults, an operator makes requests while nodes restart into the next release and back. It
// then upgrades them all and finalizes, and a replica may return with the earlier release.
// Returns what the seed broke, or nothing.
std::string run_upgrade_trial(std::uint64_t seed, bool verbose, Coverage& coverage);

}  // namespace heliostat::faults
