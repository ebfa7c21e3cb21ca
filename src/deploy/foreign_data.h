#pragma once

#include <stop_token>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// For a controller that is no voter, and so needs nothing of its data folder. If that was written with other
// credentials, it would refuse to start. Renames it then, and deletes nothing.
Result<> set_foreign_data_aside(const Cluster& cluster, const std::filesystem::path& data_folder);

// The same for one that keeps exiting, if a leader says within a few rounds that it is no voter. It may have
// been replaced before the voters' folders were adopted or cloned. `folder` is the cluster's.
Result<> set_foreign_data_aside_unless_voter(const std::filesystem::path& folder, NodeId controller,
                                             const std::filesystem::path& data_folder,
                                             const std::stop_token& stop);

}  // namespace heliostat
