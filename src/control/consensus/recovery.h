// Reads a replica's files at boot.
#pragma once

#include <set>
#include <string>

#include "base/disk.h"
#include "base/result.h"
#include "control/consensus/disk_format.h"
#include "control/consensus/log.h"

namespace heliostat {

struct Recovered {
  Token term;
  Snapshot snapshot;             // At index 0 if there is none.
  RaftLog log;                   // Based on the snapshot.
  std::string damage;            // What was lost, beyond what a power cut explains. Empty if nothing was.
  std::uint64_t cycle = 0;       // The highest on the disk.
  std::size_t spare_file = 0;    // The log file that holds nothing of the above.
  FolderId folder;               // As the last record has it.
  std::set<ClusterId> clusters;  // Those that the snapshot and the log name. Earlier formats name none.
  LogId log_id;                  // 0 unless it is known to have committed.
};

// Whatever has happened to the files, the log is a prefix of one that this replica once held, so damage is no
// worse than an old disk. Fails only on an unknown format version.
Result<Recovered> recover(const DiskImage& disk, Membership initial_members);

}  // namespace heliostat
