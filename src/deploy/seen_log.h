// What a cluster's folder remembers of the log: where its last request was when a command last heard from a
// leader. Copies of stopped replicas' data cannot tell that the cluster has run since, but this can.
#pragma once

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Does nothing with an empty mark, or in a folder that cannot be written.
void note_seen(const std::filesystem::path& folder, const LogMark& mark);
// Fails if the folder has seen more than a log that ends at `end`.
Result<> check_has_all_seen(const std::filesystem::path& folder, const LogMark& end);

}  // namespace heliostat
