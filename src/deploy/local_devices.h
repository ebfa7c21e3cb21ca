#pragma once

#include <map>

#include "runtime/cluster/cluster.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"

namespace heliostat {

// A `heliostat device` process for each device of the demand-aware spines of a cluster on this machine. They
// go when this does.
class LocalDevices {
 public:
  // Also writes the cluster's devices file, so call it before the switches start. The cluster and the log
  // outlive this.
  static Result<LocalDevices> start(const Cluster& cluster, int log);

  // The device forgets its circuits. This does not wait for its process to end, so many can go at once.
  void power_off(DeviceId device);
  // If the device has power already, only its gNMI server restarts.
  Result<> power_on(DeviceId device);
  void set_frozen(DeviceId device, bool frozen) const;

 private:
  struct Device {
    SpineId spine;
    ReservedPort port;
    ChildProcess process;
    bool killed = false;

    [[nodiscard]] std::string address() const { return Address{std::string(kLoopback), port.port}.text(); }
  };

  LocalDevices(const Cluster& cluster, int log) : cluster_(&cluster), log_(log) {}

  const Cluster* cluster_;
  int log_;
  std::map<DeviceId, Device> devices_;
};

}  // namespace heliostat
