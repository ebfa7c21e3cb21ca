#pragma once

#include <string>

#include "faults/coverage.h"

namespace heliostat::faults {

// Under the usual faults, an operator makes random requests, and compares each outcome, and the wiring and
// the pins after it, with RequestModel. Returns what the seed broke, or nothing.
std::string run_request_trial(std::uint64_t seed, bool verbose, Coverage& coverage);

}  // namespace heliostat::faults
