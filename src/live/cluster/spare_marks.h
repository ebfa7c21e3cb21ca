// Edits of `spare` in a folder's cluster file, which leave the rest as it was written. Each returns the
// controllers whose entry it changed.
#pragma once

#include <functional>

#include "live/cluster/cluster.h"

namespace heliostat {

Result<ReplicaSet> put_in_service(const std::filesystem::path& folder, ReplicaId replica);
// No other edit comes between the call of `choose` and the marking of those that it returns.
Result<ReplicaSet> mark_spare(const std::filesystem::path& folder,
                              const std::function<Result<ReplicaSet>()>& choose);

}  // namespace heliostat
