#pragma once

#include <functional>
#include <memory>

#include "control/planner/planner.h"
#include "runtime/system/home_cores.h"

namespace heliostat {

// Runs a planner on a thread of its own, so that the leader commits and sends one stage while the next is
// planned. plan() never waits: it asks for a stage, and a later call returns it. `wake` is called from the
// other thread, and must lead to that call. The planner gets its inputs in the order given.
// The thread keeps to `cores`, if any are named, and takes them to be its own.
std::unique_ptr<Planner> on_own_thread(std::unique_ptr<Planner> planner, std::function<void()> wake,
                                       CoreChoice cores = {});

}  // namespace heliostat
