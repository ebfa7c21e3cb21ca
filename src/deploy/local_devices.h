#pragma once

#include <map>

#include "drivers/gnmi/rack_fault.h"
#include "runtime/cluster/cluster.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"

namespace heliostat {

// The emulated devices of the demand-aware spines of a cluster on this machine: a `heliostat device` process
// for each spine. They use TLS if the cluster's own processes do, and go when this does.
class LocalDevices {
 public:
  // Also writes the cluster's devices file, so call it before the switches start.
  static Result<LocalDevices> start(const Cluster& cluster, int log);

  // These do not wait for the fault to take effect, so many can come at once.
  void power_off(DeviceId device) { std::ignore = inject(device, RackFault::kPowerOff); }
  Result<> power_on(DeviceId device) { return inject(device, RackFault::kPowerOn); }
  void set_frozen(DeviceId device, bool frozen) {
    std::ignore = inject(device, frozen ? RackFault::kFreeze : RackFault::kThaw);
  }

 private:
  struct Device {
    SpineId spine;
    std::size_t place = 0;  // In its process.
    ReservedPort port;
  };

  Result<> inject(DeviceId id, RackFault fault);

  std::map<DeviceId, Device> devices_;
  std::map<SpineId, ChildProcess> racks_;
};

}  // namespace heliostat
