#pragma once

#include "runtime/runtime.h"

namespace heliostat {

// Has the leader find other ways for a switch's traffic, and returns once the fabric can spare the switch.
// Fails, with the leader's reason, if that takes longer than `patience`. The leader keeps the switch spare
// for a few seconds more, or until the runtime hangs up.
Result<> await_spare(const Cluster& cluster, Runtime& runtime, SpineId spine, Duration patience);

}  // namespace heliostat
