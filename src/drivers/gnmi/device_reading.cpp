#include "drivers/gnmi/device_reading.h"

#include <algorithm>

namespace heliostat {
namespace {

// The device has heard the request, and will not do that.
bool is_refusal(const GnmiError& error) {
  using enum GnmiError::Code;
  return error.code == kUnknown || error.code == kInvalidArgument || error.code == kNotFound ||
         error.code == kUnimplemented;
}

}  // namespace

std::unexpected<Error> set_failure(const GnmiError& error) {
  const bool denied = error.code == GnmiError::Code::kPermissionDenied;
  return failed("{}{}", denied ? "it denies us, as it does once another agent has claimed it: " : "",
                error.message);
}

// SONiC checks a Set's id on entry, and an empty Set does not wait for others. One that writes does, so the
// second deletes a cross-connect that nobody makes: from a ToR to itself.
Result<> DeviceReader::claim(ElectionId id) const {
  ConfigChanges nothing;
  for (int round = 0; round < (device.model.connection_id.contains("{b}") ? 2 : 1); ++round) {
    GnmiSet set = codec.write(nothing);
    set.election = id;
    const GnmiResult<GnmiTime> done = target.set(set, {device.timeout, stop});
    if (!done && (nothing.empty() || !is_refusal(done.error()))) return set_failure(done.error());
    nothing.disconnect.emplace_back(TorId(0), Peer{TorId(0)});
  }
  return {};
}

Result<DeviceState> read_until_synced(GnmiStream& stream, const OcsCodec& codec, std::size_t tors) {
  for (DeviceState state(tors);;) {
    const GnmiResult<GnmiNotification> notification = stream.read();
    if (!notification)
      return failed("it has not sent the state of its ports: {}", notification.error().message);
    if (notification->synced) return state;
    const StateChanges changes = HELIO_TRY(codec.read_state(*notification));
    if (changes.all_gone) state.assign(tors, {});
    update_state(state, changes);
  }
}

Result<DeviceState> DeviceReader::state() const {
  return read_until_synced(*target.subscribe(codec.subscription(), {device.timeout, stop}), codec,
                           device.cabling.size());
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
