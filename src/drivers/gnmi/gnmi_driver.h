#pragma once

#include <functional>

#include "agents/switch/switch_driver.h"
#include "drivers/gnmi/devices_file.h"

namespace heliostat {

// Drives a device from threads of its own, and makes contact again whenever it is lost. `wake` is called from
// those threads when there is something to poll.
std::unique_ptr<SwitchDriver> make_gnmi_driver(DeviceSettings device, const DemandAwareSpines& spines,
                                               std::unique_ptr<GnmiTarget> target,
                                               std::function<void()> wake);

}  // namespace heliostat
