#pragma once

#include <functional>
#include <memory>

#include "control/planner/planner.h"
#include "runtime/system/home_cores.h"

namespace heliostat {

// Each planner runs on a thread of its own, so that the leader commits and sends one stage while the next is
// planned. plan() asks for a stage, and a later call returns it. `wake` is called from the other thread, and
// must lead to that call. The thread keeps to `cores`, if any are named, and takes them to be its own.
//
// The next planner is always built ahead, so a new leader has only to fill it in. `fabric` must outlive the
// result and its planners.
PlannerMaker planners_on_own_threads(const Fabric& fabric, std::function<void()> wake, CoreChoice cores = {});

}  // namespace heliostat
