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

// Reads a new subscription until it has given every value.
Result<DeviceState> read_until_synced(GnmiStream& stream, const OcsCodec& codec, std::size_t tors);

// The device has heard the request, and will not do that.
bool is_refusal(const GnmiError& error);

// Returns false if it was stopped.
bool pause(const std::stop_token& stop, Duration span);

}  // namespace heliostat
