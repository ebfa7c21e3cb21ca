// Reading a whole device. These calls wait, and take no longer than the device's timeout for each request.
#pragma once

#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

// A device's state may trail its hardware by this much, whatever its Sets take. SONiC's is polled each
// second.
inline constexpr Duration kTimeToReport = 2s;

// Gathers what a new subscription says, until it has given every value.
class FirstValues {
 public:
  FirstValues(const OcsCodec& codec, std::size_t ports) : codec_(&codec), state_(ports), fed_by_(ports) {}

  GnmiResult<> take(const GnmiResult<GnmiNotification>& notification);
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] const DeviceState& state() const { return state_; }
  // For a device that does not give its configuration.
  [[nodiscard]] DeviceConfig implied_config() const;

 private:
  const OcsCodec* codec_;
  DeviceState state_;
  IdVector<TorId, std::string> fed_by_;
  bool complete_ = false;
};

// Finds out how a server wants to be asked, and keeps to that for one contact. What a server lists in its
// capabilities only sets the order of the tries, as some list encodings that they refuse. One thread at a
// time.
class DeviceReader {
 public:
  // The arguments outlive this.
  DeviceReader(GnmiTarget& target, const OcsCodec& codec, const DeviceSettings& device, std::stop_token stop,
               const GnmiCapabilities& offered);

  // Reads something, and ignores the answer. If Sets then fail, DeviceLogin can tell a lock, which lets this
  // pass, from a wrong password.
  void try_login() { std::ignore = target_.get(config_scope_, codec_.connections_branch(), patience_); }
  // What the device calls itself. Empty text if it does not say. It fails if asking again may help.
  GnmiResult<std::string> identity();
  // Through a subscription of its own. The first call tries each encoding, mode and path until one works.
  GnmiResult<FirstValues> first_values();
  // How many subscriptions that has tried in vain, if it has found none that works.
  [[nodiscard]] int wordings_in_doubt() const { return wordings_in_doubt_; }
  // These two need that to have succeeded once.
  [[nodiscard]] const GnmiSubscription& subscription() const { return subscriptions_.front(); }
  [[nodiscard]] GnmiScope scope_of_sets() const;

  // Through a Get, if the device has no room for another subscription.
  GnmiResult<FirstValues> state();
  // For a new contact. The state trails the configuration, so only this shows what the last Sets have done.
  // But the state stands in for whatever the device does not give, and for a circuit that it shows lit and
  // does not list. Then this waits until `state_current_at`. Empty if all of it must be taken from the state.
  Result<std::optional<DeviceConfig>> first_config(Time state_current_at);
  // Where the device does not give its configuration, this takes it from the state, which is `lag` behind at
  // most.
  GnmiResult<ConfigReading> config_or_implied(Duration lag);

 private:
  struct GivenConfig {
    std::optional<DeviceConfig> ports;  // Empty if the device does not give its cross-connects.
    bool whole = false;                 // It also gives its blocks, or has none.
  };

  GivenConfig config();
  GnmiResult<FirstValues> subscribe_once(const GnmiSubscription& request);
  GnmiResult<GnmiNotification> get(GnmiScope scope, const std::string& path);

  GnmiTarget& target_;
  const OcsCodec& codec_;
  const DeviceSettings& device_;
  GnmiPatience patience_;
  GnmiScope config_scope_;
  std::vector<GnmiEncoding> encodings_;          // For Get. Only one is left once it has worked,
  std::vector<GnmiSubscription> subscriptions_;  // and likewise here.
  int wordings_in_doubt_ = 0;
};

// Returns false if it was stopped.
bool pause(const std::stop_token& stop, Duration span);

}  // namespace heliostat
