#include "drivers/gnmi/device_reading.h"

#include <array>
#include <condition_variable>
#include <mutex>

namespace heliostat {

bool is_refusal(const GnmiError& error) {
  using enum GnmiError::Code;
  // That code may also mean that the answer was too large. These are the words of gRPC for C++ and for Go.
  if (error.code == kResourceExhausted) return error.message.contains("eceived message larger than max");
  return std::ranges::count(std::array{kInvalidArgument, kNotFound, kAlreadyExists, kFailedPrecondition,
                                       kOutOfRange, kUnimplemented},
                            error.code) > 0;
}

bool is_answer(const GnmiError& error) {
  return is_refusal(error) || error.code == GnmiError::Code::kUnknown;
}

bool pause(const std::stop_token& stop, Duration span) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

FirstValues::FirstValues(const DeviceReader& reader)
    : codec_(reader.codec), state_(reader.device.cabling.size()), fed_by_(state_.size()) {}

Result<> FirstValues::take(const GnmiResult<GnmiNotification>& notification) {
  complete_ = !notification || notification->synced;
  if (!notification)
    return failed("it has not sent the state of its ports: {}", notification.error().message);
  if (notification->synced) return codec_.check_cabling(state_);
  const StateChanges changes = HELIO_TRY(codec_.read_state(*notification));
  if (changes.all_gone) state_.assign(state_.size(), {});
  update_state(state_, changes);
  for (const auto& [dst, path] : changes.feeders) fed_by_[dst] = path;
  return {};
}

DeviceConfig FirstValues::implied_config() const {
  DeviceConfig config;
  for (const TorId tor : state_.ids()) config.push_back({.peer = state_[tor].peer, .fed_by = fed_by_[tor]});
  return config;
}

Result<DeviceState> DeviceReader::state() const { return HELIO_TRY(first_values()).state(); }

Result<DeviceConfig> DeviceReader::config_or_implied() const {
  const FirstValues shown = HELIO_TRY(first_values());
  std::optional<DeviceConfig> given = HELIO_TRY(config(shown.state()));
  return given ? *std::move(given) : shown.implied_config();
}

Result<FirstValues> DeviceReader::first_values() const {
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
  return values;
}

// SONiC says "not found" of a label that is not set, and of any Get that fails. Its table tells which.
Result<std::optional<DeviceLabel>> DeviceReader::label() const {
  using enum GnmiError::Code;
  if (device.model.label_path.empty()) return std::nullopt;
  bool unclear = false;
  for (const std::string& path : {codec.label_path(), codec.labels_branch()}) {
    const GnmiResult<GnmiNotification> got =
        target.get({device.model.target, device.model.origin}, path, {device.timeout, stop});
    if (got) return DeviceLabel{HELIO_TRY(codec.read_label(*got))};
    if (!is_answer(got.error())) return failed("{}", got.error().message);
    unclear = unclear || got.error().code == kNotFound || got.error().code == kUnknown;
    if (!unclear) return std::nullopt;
  }
  return DeviceLabel{.certain = false};
}

Result<std::optional<DeviceConfig>> DeviceReader::config(const DeviceState& state) const {
  std::array<GnmiNotification, 2> branches;
  for (std::size_t index = 0; const std::string& path : {codec.connections_branch(), codec.blocks_branch()}) {
    GnmiResult<GnmiNotification> got;
    if (!path.empty())
      got = target.get({device.model.target, device.model.origin}, path, {device.timeout, stop});
    if (!got && !is_answer(got.error())) return failed("{}", got.error().message);
    if (!got) return std::nullopt;  // Even "not found" need not mean that the branch is empty.
    branches.at(index++) = *std::move(got);
  }
  return HELIO_TRY(codec.read_config(branches[0], branches[1], state));
}

}  // namespace heliostat
