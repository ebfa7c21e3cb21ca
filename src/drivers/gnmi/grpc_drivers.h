// Joins the driver to real devices: their credentials, their connections, and the thread that serves those.
#pragma once

#include "base/result.h"
#include "drivers/gnmi/gnmi_driver.h"
#include "drivers/grpc/grpc_loop.h"

namespace heliostat {

class Runtime;

// Whether the files that a device's entry names would let an agent connect, but for their dates.
Result<> check_device_credentials(const DeviceSettings& device);

// Each connection reads the device's credentials afresh, so a renewed certificate needs no restart. This
// fails if they cannot be read now.
Result<ConnectToDevice> connect_by_grpc(const DeviceSettings& device, const std::shared_ptr<GrpcLoop>& loop);

// Makes the drivers of one agent. Their sockets are served in the runtime's turns, so a Set leaves from the
// tick that makes it, and a notification is followed by a tick with no wake-up. They move to a thread of
// their own once the first driver is destroyed, since the runtime has stopped by then.
//
// Only for the runtime's thread. The runtime outlives the drivers, and this need not.
class GrpcDrivers {
 public:
  GrpcDrivers(Runtime& runtime, std::int64_t devices) : runtime_(runtime), devices_(devices) {}

  Result<ConnectToDevice> connect(const DeviceSettings& device);  // As connect_by_grpc().
  std::unique_ptr<SwitchDriver> make(DeviceSettings device, const Fabric& fabric, ConnectToDevice connection,
                                     std::shared_ptr<CleanStops> stops);

 private:
  Runtime& runtime_;
  std::int64_t devices_;
  std::shared_ptr<GrpcLoop> loop_;
  SharedCodecs codecs_;
  int drivers_made_ = 0;
};

}  // namespace heliostat
