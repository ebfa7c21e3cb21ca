// The bytes of a backup, which start with its cluster version, or with an earlier release's number for
// its format.
#pragma once

#include <string>
#include <string_view>

#include "control/controller/requests/backup.h"

namespace heliostat {

std::string encode_backup(const Backup& backup, ClusterVersion version = oldest_version());
// Refuses one whose contents contradict each other. It is not checked against any fabric.
Result<Backup> decode_backup(std::string_view bytes);
// The part of decoding that fails if a backup contradicts itself.
Result<> check_contents(const Backup& backup);

}  // namespace heliostat
