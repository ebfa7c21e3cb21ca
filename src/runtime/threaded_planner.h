#pragma once

#include <functional>
#include <memory>

#include "control/planner/planner.h"
#include "runtime/system/home_cores.h"

namespace heliostat {

// Builds and runs a planner on a thread of its own, so that the leader commits and sends one stage while the
// next is planned. plan() asks for a stage, and a later
// call returns it. `wake` is called from the other thread, and must lead to that call. The thread keeps to
// `cores`, if any are named, and takes them to be its own. `fabric` must outlive the result.
std::unique_ptr<Planner> plan_on_own_thread(const Fabric& fabric, const Wiring& wiring, Time now,
                                            std::function<void()> wake, CoreChoice cores = {});

}  // namespace heliostat
