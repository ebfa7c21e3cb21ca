// Reading a whole device. These calls wait, and take no longer than the device's timeout for each request.
#pragma once

#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

struct DeviceReader {
  GnmiTarget& target;
  const OcsCodec& codec;
  const DeviceSettings& device;
  std::stop_token stop;

  // Empty if the device does not give it.
  [[nodiscard]] Result<std::optional<std::string>> label() const;
  // Through a subscription of its own.
  [[nodiscard]] Result<DeviceState> state() const;
  // The state trails the configuration, so only this shows what the last Sets have done. Empty if the device
  // does not give it.
  [[nodiscard]] Result<std::optional<DeviceConfig>> config(const DeviceState& state) const;
};

// Gathers what a new subscription says, until it has given every value.
class FirstValues {
 public:
  explicit FirstValues(const DeviceReader& reader);

  // Also fails if the device's ports are not the cabled ones.
  Result<> take(const GnmiResult<GnmiNotification>& notification);
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] const DeviceState& state() const { return state_; }

 private:
  const OcsCodec& codec_;
  DeviceState state_;
  bool complete_ = false;
};

// The device has heard the request, and will not do that.
bool is_refusal(const GnmiError& error);

// Returns false if it was stopped.
bool pause(const std::stop_token& stop, Duration span);

}  // namespace heliostat
