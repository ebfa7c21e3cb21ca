// Reads the records of format versions 2 to 6, which 0.3.0 to 0.7.0 wrote.
#pragma once

#include "control/consensus/disk_format.h"

namespace heliostat {

std::optional<LogRecord> read_earlier_log_record(const DiskFrame& frame);
std::optional<SnapshotRecord> read_earlier_snapshot_record(const DiskFrame& frame);

}  // namespace heliostat
