// Holds the files that describe real equipment against a cluster, before any process reads them.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Either file may be absent.
Result<> check_equipment_files(const Cluster& cluster, const std::filesystem::path& devices_file,
                               const std::filesystem::path& tors_file);

// Both fail if `file`, which is for `grown`, says anything else than the folder's file about the equipment
// that `before` has. A folder's file that does not load with `in_folder` shows nothing.
Result<> check_devices_kept(const Fabric& before, const Cluster& in_folder, const Cluster& grown,
                            const std::filesystem::path& file);
Result<> check_tors_kept(const Fabric& before, const Cluster& in_folder, const Cluster& grown,
                         const std::filesystem::path& file);

}  // namespace heliostat
