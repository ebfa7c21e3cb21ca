#pragma once

#include "deploy/core_plan.h"
#include "runtime/runtime.h"
#include "runtime/system/process.h"

namespace heliostat {

// For the thread of a busy client that no retarget waits for. Left to roam, it would wake on the core of the
// agent that has just written to it.
inline void keep_to_bulk_cores(const Cluster& cluster, Runtime& runtime) {
  set_urgency(Urgency::kBulk);
  const std::vector<int> cores = allowed_cores();
  runtime.keep_to({cores_for(cluster, {Role::kClient}, cores).loop, cores});
}

}  // namespace heliostat
