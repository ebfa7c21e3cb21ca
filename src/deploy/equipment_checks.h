// Holds the files that describe real equipment against a cluster, before any process reads them.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Either file may be absent.
Result<> check_equipment_files(const Cluster& cluster, const std::filesystem::path& devices_file,
                               const std::filesystem::path& tors_file);

}  // namespace heliostat
