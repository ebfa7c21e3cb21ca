// What a restore does to a log. Wiring, pins and the pause go back to the backup. Credentials, drains and
// settings only go forward, since they stand for facts outside the cluster.
#pragma once

#include "control/controller/requests/backup.h"
#include "control/controller/requests/path_counts.h"
#include "protocol/node.h"

namespace heliostat {

struct RestorePlan {
  RestoreEntry entry;
  std::vector<std::string> notes;  // For the operator: where the cluster will differ from the backup.
};

// Fails if the backup does not fit the fabric, or unless the request allows it, if it is another cluster's or
// lacks requests of this log.
Result<RestorePlan> plan_restore(const Site& site, PathCounts& counts, const CommittedState& state,
                                 const BackupOrigin& here, Time now, RequestId id, const Restore& request);

}  // namespace heliostat
