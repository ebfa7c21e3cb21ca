#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// For a spare that is no voter, and so needs nothing of its data folder. If that was written with other
// credentials, the spare would refuse to start. Renames it then, and deletes nothing.
Result<> set_foreign_data_aside(const Cluster& cluster, const std::filesystem::path& data_folder);

}  // namespace heliostat
