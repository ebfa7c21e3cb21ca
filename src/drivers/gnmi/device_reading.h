// Reading a whole device. These calls wait, and take no longer than the device's timeout for each request.
#pragma once

#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

struct DeviceLabel {
  std::string text;
  bool certain = true;  // If not, the device may have no label, or may have failed to read it.
};

class FirstValues;

struct DeviceReader {
  GnmiTarget& target;
  const OcsCodec& codec;
  const DeviceSettings& device;
  std::stop_token stop;

  // Empty if the device does not give it.
  [[nodiscard]] Result<std::optional<DeviceLabel>> label() const;
  // Through a subscription of its own.
  [[nodiscard]] Result<FirstValues> first_values() const;
  [[nodiscard]] Result<DeviceState> state() const;
  // The state trails the configuration, so only this shows what the last Sets have done. Empty if the device
  // does not give it.
  [[nodiscard]] Result<std::optional<DeviceConfig>> config(const DeviceState& state) const;
  [[nodiscard]] Result<DeviceConfig> config_or_implied() const;
};

// Gathers what a new subscription says, until it has given every value.
class FirstValues {
 public:
  explicit FirstValues(const DeviceReader& reader);

  // Also fails if the device has none of the cabled ports.
  Result<> take(const GnmiResult<GnmiNotification>& notification);
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] const DeviceState& state() const { return state_; }
  // For a device that does not give its configuration.
  [[nodiscard]] DeviceConfig implied_config() const;

 private:
  const OcsCodec& codec_;
  DeviceState state_;
  IdVector<TorId, std::string> fed_by_;
  bool complete_ = false;
};

// The device has heard the Set, and has done none of it. After any other error, it may yet take effect.
bool is_refusal(const GnmiError& error);
// The error is a refusal, or the device's word for any other failure. So contact is not in question.
bool is_answer(const GnmiError& error);

// Returns false if it was stopped.
bool pause(const std::stop_token& stop, Duration span);

}  // namespace heliostat
