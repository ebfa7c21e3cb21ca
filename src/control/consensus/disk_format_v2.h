// Reads the records of format version 2, in which a membership lacked `fewest`.
#pragma once

#include "control/consensus/disk_format.h"

namespace heliostat {

std::optional<LogRecord> read_v2_log_record(std::string_view body);
std::optional<SnapshotRecord> read_v2_snapshot_record(std::string_view body);

}  // namespace heliostat
