#pragma once

#include <span>

#include "emulation/device/gnmi_device.h"

namespace heliostat {

// Serves a device at each endpoint, until SIGINT or SIGTERM. They share the calling thread and nothing else:
// each has its own port, connections, timers and seed. Call it before any other thread starts.
//
// SIGUSR1 locks every device's configuration, SIGUSR2 unlocks it, and SIGRTMIN restarts every gNMI server. A
// RackFaultOrder concerns one device.
Result<> run_device_rack(const Fabric& fabric, DeviceOptions options,
                         std::span<const GnmiEndpoint> endpoints);

}  // namespace heliostat
