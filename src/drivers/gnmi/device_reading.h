// Reading a whole device. These calls wait, and take no longer than the device's timeout for each request.
#pragma once

#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

struct DeviceReader {
  GnmiTarget& target;
  const OcsCodec& codec;
  const DeviceSettings& device;
  std::stop_token stop;

  // Shuts out Sets with a lower id, and waits for those that the device has begun.
  [[nodiscard]] Result<> claim(ElectionId id) const;
  // Through a subscription of its own.
  [[nodiscard]] Result<DeviceState> state() const;
  // The state trails the configuration, so only this shows what the last Sets have done. Empty if the device
  // does not give it.
  [[nodiscard]] Result<std::optional<DeviceConfig>> config(const DeviceState& state) const;
};

// Reads a new subscription until it has given every value.
Result<DeviceState> read_until_synced(GnmiStream& stream, const OcsCodec& codec, std::size_t tors);

std::unexpected<Error> set_failure(const GnmiError& error);

}  // namespace heliostat
