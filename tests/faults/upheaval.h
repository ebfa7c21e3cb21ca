#pragma once

#include <string>

#include "faults/coverage.h"

namespace heliostat::faults {

enum class UpheavalKind : std::uint8_t {
  kRunbooks,
  kCopies,  // Every voter is put back from a copy, and later gets a disk of the history that this abandoned.
};

// A trial of the runbooks. An operator replaces voters, forces resumes that lose entries, and founds the log
// anew, while every replica that was left behind keeps running on whatever disk it has had. The other checks
// follow a single history, so this one judges only the answers: each read has every acknowledged write, but
// for those that no replica held which a forced resume could ask. Returns what broke, or nothing.
std::string run_upheaval(std::uint64_t seed, UpheavalKind kind, bool verbose, Coverage& coverage);

}  // namespace heliostat::faults
