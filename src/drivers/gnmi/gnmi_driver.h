#pragma once

#include <functional>

#include "agents/switch/switch_driver.h"
#include "drivers/gnmi/clean_stops.h"
#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

// Called for each attempt at contact.
using ConnectToDevice = std::function<Result<std::unique_ptr<GnmiTarget>>(const DeviceSettings&)>;

// What a driver needs as one of several in a process.
struct DriverNeighbours {
  std::function<void()> before_leaving;
  std::shared_ptr<const OcsCodec> codec;  // If null, it makes its own.
  // Its first audit and probes come so much sooner. An audit takes a millisecond of the loop, so those of a
  // spine's devices must not come together.
  Duration head_start{};
  Duration beat{};  // As in SetBeat.
};

// Drives a device from threads of its own, and makes contact again whenever it is lost. `wake` is called from
// those threads when there is something to poll. Poll it with the process's clock. Its destructor calls
// `before_leaving`, and then waits for the last calls to the device.
//
// Contact ends only when the state of the ports is in doubt: the subscription has ended, stalled or shown
// what nobody asked for, the device answers nothing, or another agent has claimed it. An idle driver sends no
// Set.
std::unique_ptr<SwitchDriver> make_gnmi_driver(DeviceSettings device, const Fabric& fabric,
                                               ConnectToDevice connect, std::function<void()> wake,
                                               std::shared_ptr<CleanStops> stops,
                                               DriverNeighbours neighbours = {});

}  // namespace heliostat
