#pragma once

#include <cstdint>
#include <string>

#include "faults/coverage.h"

namespace heliostat::faults {

// Runs one seed: boots a cluster, harms it under traffic, heals it, and waits for it to converge, with every
// promise checked throughout. Every fourth seed then does the same to a cluster that more than doubles.
// Returns what was broken, or nothing.
std::string run_seed(std::uint64_t seed, bool verbose, Coverage& coverage);

}  // namespace heliostat::faults
