#include "drivers/gnmi/device_reading.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

namespace heliostat {

bool is_refusal(const GnmiError& error) {
  using enum GnmiError::Code;
  return error.code == kUnknown || error.code == kInvalidArgument || error.code == kNotFound ||
         error.code == kUnimplemented;
}

bool pause(const std::stop_token& stop, Duration span) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

FirstValues::FirstValues(const DeviceReader& reader)
    : codec_(reader.codec), state_(reader.device.cabling.size()) {}

Result<> FirstValues::take(const GnmiResult<GnmiNotification>& notification) {
  complete_ = !notification || notification->synced;
  if (!notification)
    return failed("it has not sent the state of its ports: {}", notification.error().message);
  if (notification->synced) return codec_.check_cabling(state_);
  const StateChanges changes = HELIO_TRY(codec_.read_state(*notification));
  if (changes.all_gone) state_.assign(state_.size(), {});
  update_state(state_, changes);
  return {};
}

Result<DeviceState> DeviceReader::state() const {
  FirstValues values(*this);
  std::promise<Result<>> outcome;
  bool ended = false;
  const auto stream =
      target.subscribe(codec.subscription(), {device.timeout, stop}, [&](const auto& notification) {
        if (ended) return;
        const Result<> taken = values.take(notification);
        ended = !taken || values.complete();
        if (ended) outcome.set_value(taken);
      });
  HELIO_TRY(outcome.get_future().get());
  return values.state();
}

Result<std::optional<std::string>> DeviceReader::label() const {
  if (device.model.label_path.empty()) return std::nullopt;
  const GnmiResult<GnmiNotification> got =
      target.get({device.model.target, device.model.origin}, codec.label_path(), {device.timeout, stop});
  if (got) return HELIO_TRY(codec.read_label(*got));
  if (!is_refusal(got.error())) return failed("{}", got.error().message);
  return got.error().code == GnmiError::Code::kNotFound ? std::optional<std::string>("") : std::nullopt;
}

Result<std::optional<DeviceConfig>> DeviceReader::config(const DeviceState& state) const {
  const bool shows_none = std::ranges::all_of(state, &Peer::none, &PortState::peer);
  std::array<GnmiNotification, 2> branches;
  for (std::size_t index = 0; const std::string& path : {codec.connections_branch(), codec.blocks_branch()}) {
    const bool blocks = index == 1;
    GnmiResult<GnmiNotification> got;
    if (!path.empty())
      got = target.get({device.model.target, device.model.origin}, path, {device.timeout, stop});
    if (!got && !is_refusal(got.error())) return failed("{}", got.error().message);
    // An empty branch may be "not found", but so is a path that the device does not know.
    if (!got && (got.error().code != GnmiError::Code::kNotFound || !(blocks || shows_none)))
      return std::nullopt;
    branches.at(index++) = std::move(got).value_or(GnmiNotification());
  }
  return HELIO_TRY(codec.read_config(branches[0], branches[1], state));
}

}  // namespace heliostat
