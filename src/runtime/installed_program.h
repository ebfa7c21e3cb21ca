// The program file that this process was started from. An upgrade replaces it while the process runs on.
#pragma once

#include "base/result.h"
#include "protocol/release.h"

namespace heliostat {

inline Release own_release(ClusterVersion written = 0) {
  return {std::string(release_name()), newest_version(), written};
}

// What `heliostat cluster version` prints. Every release reads that of every other, so it never changes.
std::string release_line(const Release& release);

// Fails if that release cannot take part in a cluster of this version.
Result<> check_release_reads(const Release& release, ClusterVersion version);

// Whether the file is no longer the one that this process runs.
bool program_was_replaced();
// Runs the file, and so may take a moment.
Result<Release> installed_release();
// Fails if a process that was started from the file now could not rejoin a cluster of this version.
Result<> check_installed_program(ClusterVersion version);

}  // namespace heliostat
