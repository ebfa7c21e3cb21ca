#pragma once

#include "base/result.h"
#include "drivers/gnmi/gnmi_driver.h"

namespace heliostat {

// Finds heliostat-grpc.so beside the program, or where it is installed. It stays loaded.
Result<GrpcModule> load_grpc();

// Whether the files that a device's entry names would let an agent connect, but for their dates.
Result<> check_device_credentials(const DeviceSettings& device);

// Each connection reads the device's credentials afresh, so a renewed certificate needs no restart. This
// fails if they cannot be read now.
Result<ConnectToDevice> connect_by_grpc(const DeviceSettings& device);

}  // namespace heliostat
