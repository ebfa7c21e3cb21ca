#pragma once

#include <memory>

#include "agents/switch/switch_driver.h"
#include "emulation/switch/light.h"
#include "fabric/fabric.h"

namespace heliostat {

// Lets emulated frames cross a device that is outside this process. It stands between the agent and the
// driver, and takes a circuit as dark from the moment that its port is set until the device says otherwise.
class ReportedLight final : public SwitchDriver, public Light {
 public:
  ReportedLight(const Fabric& fabric, std::unique_ptr<SwitchDriver> driver)
      : Light(fabric.tors),
        lock_(fabric.demand_aware.lock),
        driver_(std::move(driver)),
        ports_(fabric.tors) {}

  void apply(Time now, Authority authority, std::span<const PortSetting> batch) override;
  Time poll(Time now, DeviceNews& news) override;

  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const override {
    return ports_[src].dst == dst && ports_[src].lit_at <= since;
  }

 private:
  struct Port {
    TorId dst = kNoTor;
    Time lit_at = kNever;
  };

  void darken(TorId src, Cause cause) {
    if (std::exchange(ports_[src].lit_at, kNever) != kNever) went_dark(src, cause);
  }

  Duration lock_;
  std::unique_ptr<SwitchDriver> driver_;
  IdVector<TorId, Port> ports_;
};

}  // namespace heliostat
