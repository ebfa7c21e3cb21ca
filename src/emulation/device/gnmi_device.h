#pragma once

#include <atomic>

#include "drivers/gnmi/transport.h"
#include "drivers/grpc/grpc_loop.h"
#include "emulation/device/forwarder.h"
#include "emulation/device/habits.h"
#include "emulation/device/port_names.h"
#include "fabric/fabric.h"

namespace heliostat {

struct DeviceOptions {
  PortNames ports;
  std::uint64_t seed = 0;
  std::vector<SwitchPort> failed;   // For good.
  std::vector<SwitchPort> refused;  // They look healthy, but no cross-connect may use them.
  Habits habits;
  const std::atomic<bool>* locked = nullptr;  // While true, every Set is refused. It outlives the device.
  Forwarder* forwarder = nullptr;  // Outlives the device. Without one, the device only keeps state.
};

// Emulated optics behind SONiC's OCS model, in real time, with the timing of the fabric's demand-aware
// spines. Like a device that keeps nothing over a reboot, it starts with no circuits and no master. Its
// timers run on `loop`, so it must be destroyed on that thread, or when the loop has stopped.
std::unique_ptr<GnmiTarget> make_gnmi_device(GrpcLoop& loop, const Fabric& fabric,
                                             const DeviceOptions& options);

}  // namespace heliostat
