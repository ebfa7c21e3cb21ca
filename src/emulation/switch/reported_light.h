#pragma once

#include <memory>

#include "agents/switch/switch_driver.h"
#include "emulation/switch/light.h"
#include "fabric/matching.h"

namespace heliostat {

// Lets emulated frames cross a device that is outside this process. It stands between the agent and the
// driver, and takes a circuit as dark from the moment that its port is set until the device says otherwise.
class ReportedLight final : public SwitchDriver, public Light {
 public:
  ReportedLight(Duration lock, std::size_t ports, std::unique_ptr<SwitchDriver> driver)
      : Light(ports), lock_(lock), driver_(std::move(driver)), matching_(ports), lit_at_(ports, kNever) {}

  void apply(Time now, Authority authority, std::span<const PortSetting> batch) override;
  Time poll(Time now, DeviceNews& news) override;
  [[nodiscard]] std::optional<std::uint64_t> identity() const override { return driver_->identity(); }
  void set_twin(std::optional<DeviceId> twin) override { driver_->set_twin(twin); }

  [[nodiscard]] bool carried(TorId src, TorId dst, Time since) const override {
    return matching_.dst_of(src) == dst && lit_at_[src] <= since;
  }
  [[nodiscard]] TorId dst_of(TorId src) const override { return matching_.dst_of(src); }
  [[nodiscard]] TorId src_of(TorId dst) const override { return matching_.src_of(dst); }

 private:
  void darken(TorId src, Cause cause) {
    if (std::exchange(lit_at_[src], kNever) != kNever) went_dark(src, cause);
  }

  Duration lock_;
  std::unique_ptr<SwitchDriver> driver_;
  Matching matching_;
  IdVector<TorId, Time> lit_at_;
};

}  // namespace heliostat
