// Reads the records of format version 1, in which a membership was only its voters and learners.
#pragma once

#include "consensus/disk_format.h"

namespace heliostat {

std::optional<LogRecord> read_v1_log_record(std::string_view body);
std::optional<SnapshotRecord> read_v1_snapshot_record(std::string_view body);

}  // namespace heliostat
