#include "drivers/gnmi/device_reading.h"

#include <algorithm>
#include <array>
#include <condition_variable>
#include <mutex>

#include "drivers/gnmi/gnmi_errors.h"
#include "formats/text/json_text.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

// From the soonest news to the latest. A server must take an interval of 0, for its shortest, but that may be
// a flood.
constexpr std::array<std::pair<GnmiMode, Duration>, 5> kModes{{{GnmiMode::kOnChange, 0s},
                                                               {GnmiMode::kSample, 100ms},
                                                               {GnmiMode::kSample, 0s},
                                                               {GnmiMode::kSample, 1s},
                                                               {GnmiMode::kTargetDefined, 0s}}};

std::unexpected<GnmiError> unreadable(const Error& error) {
  return std::unexpected(GnmiError{GnmiError::Code::kInternal, error.message});
}

// Tries each way in turn, and keeps only the first that works. If none does, the first error is the one to
// show, unless the device has since stopped answering.
template <class Way>
auto try_each(std::vector<Way>& ways, const auto& ask) {
  auto first = ask(ways.front());
  if (first) ways.resize(1);
  for (std::size_t index = 1; index < ways.size() && may_be_wording(first.error()); ++index) {
    auto answer = ask(ways[index]);
    if (answer) ways = std::vector{ways[index]};
    if (answer || !may_be_wording(answer.error())) return answer;
  }
  return first;
}

}  // namespace

bool pause(const std::stop_token& stop, Duration span) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

GnmiResult<> FirstValues::take(const GnmiResult<GnmiNotification>& notification) {
  complete_ = !notification || notification->synced;
  if (!notification) return std::unexpected(notification.error());
  const Result<StateChanges> changes = codec_->read_state(*notification);
  if (!changes) return unreadable(changes.error());
  update_state(state_, *changes);
  for (const auto& [dst, path] : changes->feeders) fed_by_[dst] = path;
  return {};
}

DeviceConfig FirstValues::implied_config() const {
  DeviceConfig config;
  for (const TorId tor : state_.ids()) config.push_back({.peer = state_[tor].peer, .fed_by = fed_by_[tor]});
  return config;
}

DeviceReader::DeviceReader(GnmiTarget& target, const OcsCodec& codec, const DeviceSettings& device,
                           std::stop_token stop, const GnmiCapabilities& offered)
    : target_(target),
      codec_(codec),
      device_(device),
      patience_{device.timeout, std::move(stop)},
      encodings_{GnmiEncoding::kJsonIetf, GnmiEncoding::kJson, GnmiEncoding::kProto} {
  std::ranges::stable_partition(
      encodings_, [&](GnmiEncoding each) { return std::ranges::count(offered.encodings, each) > 0; });
  // Every server must take JSON, and a Set needs it for a whole cross-connect.
  const GnmiEncoding json =
      encodings_.front() == GnmiEncoding::kJsonIetf ? encodings_.front() : GnmiEncoding::kJson;
  config_scope_ = {device.model.target, device.model.origin, json, offered.old_fields};
  for (const auto& [mode, interval] : kModes) {
    // Samples of two paths need not be of one moment, and some servers sync after each, or garble a
    // wildcard's paths.
    std::vector<std::vector<std::string>> ways = codec.state_paths();
    if (mode != GnmiMode::kOnChange) std::ranges::reverse(ways);
    for (const std::vector<std::string>& paths : ways) {
      for (const GnmiEncoding encoding : encodings_) {
        subscriptions_.push_back(
            {.scope = {device.model.state_target, device.model.state_origin, encoding, offered.old_fields},
             .paths = paths,
             .mode = mode,
             .sample_interval = interval});
      }
    }
  }
}

// Only a single leaf will do. A server that ignores the path could answer what all of its kind do.
GnmiResult<std::string> DeviceReader::identity() {
  const OcsModel& model = device_.model;
  if (model.identity_path.empty()) return "";
  std::vector<GnmiEncoding> encodings = encodings_;
  const GnmiResult<GnmiNotification> answer = try_each(encodings, [&](GnmiEncoding encoding) {
    return target_.get({model.identity_target, model.identity_origin, encoding, config_scope_.old_fields},
                       model.identity_path, {patience_.timeout, patience_.stop, true});
  });
  if (!answer && !may_be_wording(answer.error()) && answer.error().code != GnmiError::Code::kPermissionDenied)
    return std::unexpected(answer.error());
  if (!answer || answer->updates.size() != 1) return "";
  const Json value = Json::parse(answer->updates.front().value, nullptr, false);
  if (value.is_discarded()) return "";
  const Json leaves = value.flatten();
  if (leaves.size() != 1 || leaves.front().is_null()) return "";
  return leaves.front().is_string() ? leaves.front().get<std::string>() : leaves.front().dump();
}

GnmiScope DeviceReader::scope_of_sets() const {
  GnmiScope scope = config_scope_;
  if (encodings_.size() == 1 && encodings_.front() == GnmiEncoding::kJson)
    scope.encoding = GnmiEncoding::kJson;
  return scope;
}

// A server may take a path that it cannot expand, and then send nothing. So no values count as a failure of
// wording.
GnmiResult<FirstValues> DeviceReader::first_values() {
  const bool searching = subscriptions_.size() > 1;
  return try_each(subscriptions_, [&](const GnmiSubscription& request) -> GnmiResult<FirstValues> {
    if (searching) ++wordings_in_doubt_;
    FirstValues values = HELIO_TRY(subscribe_once(request));
    if (const Result<> found = codec_.check_cabling(values.state()); searching && !found)
      return unreadable(found.error());
    wordings_in_doubt_ = 0;
    return values;
  });
}

GnmiResult<FirstValues> DeviceReader::subscribe_once(const GnmiSubscription& request) {
  FirstValues values(codec_, device_.cabling.size());
  std::promise<GnmiResult<>> outcome;
  bool ended = false;
  const auto stream = target_.subscribe(request, patience_, [&](const auto& notification) {
    if (ended) return;
    const GnmiResult<> taken = values.take(notification);
    ended = !taken || values.complete();
    if (ended) outcome.set_value(taken);
  });
  HELIO_TRY(outcome.get_future().get());
  return values;
}

GnmiResult<GnmiNotification> DeviceReader::get(GnmiScope scope, const std::string& path) {
  return try_each(encodings_, [&](GnmiEncoding encoding) {
    scope.encoding = encoding;
    return target_.get(scope, path, patience_);
  });
}

GnmiResult<FirstValues> DeviceReader::state() {
  GnmiResult<FirstValues> subscribed = first_values();
  if (subscribed) return subscribed;
  FirstValues values(codec_, device_.cabling.size());
  for (const std::string& path : subscription().paths) {
    if (!values.take(get(subscription().scope, path))) return std::unexpected(subscribed.error());
  }
  if (!codec_.check_cabling(values.state())) return std::unexpected(subscribed.error());
  return values;
}

// Even "not found" need not mean that a branch is empty, as SONiC says that of any Get that fails.
DeviceReader::GivenConfig DeviceReader::config() {
  DeviceConfig ports(device_.cabling.size());
  const GnmiResult<GnmiNotification> connections = get(config_scope_, codec_.connections_branch());
  if (!connections || !codec_.read_connections(*connections, ports)) return {};
  if (device_.model.block_path.empty()) return {std::move(ports), true};
  const GnmiResult<GnmiNotification> blocks = get(config_scope_, codec_.blocks_branch());
  const bool whole = blocks && codec_.read_blocks(*blocks, ports);
  return {std::move(ports), whole};
}

Result<std::optional<DeviceConfig>> DeviceReader::first_config(Time state_current_at) {
  constexpr Duration kBetweenReadings = 1s;
  for (;;) {
    const Time began = clock_now();
    const GnmiResult<FirstValues> shown = first_values();
    if (!shown) return failed("it has not sent the state of its ports: {}", explain(shown.error()));
    GivenConfig given = config();
    for (const TorId src : shown->state().ids()) {
      const PortState& port = shown->state()[src];
      const bool lit = port.status == PortStatus::kTuned && !port.peer.none();
      if (!lit || !given.ports || !(*given.ports)[src].peer.none()) continue;
      (*given.ports)[src].peer = port.peer;
      given.whole = false;
    }
    if (given.whole || began >= state_current_at) return std::move(given.ports);
    if (!pause(patience_.stop, std::min(kBetweenReadings, state_current_at - began)))
      return failed("stopped");
  }
}

GnmiResult<ConfigReading> DeviceReader::config_or_implied(Duration lag) {
  const Time began = clock_now();
  if (GivenConfig given = config(); given.ports) return ConfigReading{*std::move(given.ports), began, began};
  return ConfigReading{HELIO_TRY(state()).implied_config(), began, began - lag};
}

}  // namespace heliostat
