#include "runtime/clients/request_ids.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "base/codec.h"

namespace heliostat {
namespace {

// The controller knows a repeat by its id alone. A different request under a used id must not pass for one,
// or it would be reported done without being carried out.
RequestId bound_to_content(const OperatorRequest& request, bool key_may_differ) {
  if (const auto* change = std::get_if<ChangeCredential>(&request.body); change != nullptr && key_may_differ)
    return bound_to_content(
        {request.id, ChangeCredential{change->action, change->name, change->kind, {}, change->limits}},
        false);
  std::string bytes = encode(request.id);
  // Only what 0.5.0 took in is taken in, so that a repeat is known across an upgrade.
  const auto kind = static_cast<std::uint32_t>(request.body.index());
  if (const auto* apply = std::get_if<ApplySchedule>(&request.body)) {
    Encoder out(bytes);
    out(kind, apply->schedule.staged, cereal::make_size_tag(apply->schedule.steps.size()));
    for (const ScheduleStep& step : apply->schedule.steps) {
      out(step.at, step.stage);
      for (const SpineId spine : step.only_named) out(spine);
    }
    out(apply->start, apply->pause_planning);
  } else if (const auto* fabric = std::get_if<ApplyFabric>(&request.body)) {
    bytes += encode(kind) + encode(fabric->settings) + (fabric->cancels_growths ? "cancel" : "");
  } else {
    Encoder(bytes, kFirstClusterVersion - 1)(request.body);
    if (const auto* change = std::get_if<ChangeCredential>(&request.body))
      bytes += as_options(*change->limits);
    if (const auto* change = std::get_if<ChangeMembers>(&request.body);
        change != nullptr && !change->destroyed)
      bytes.pop_back();
    const auto* restore = std::get_if<Restore>(&request.body);
    if (restore != nullptr && !restore->old_tokens)
      bytes.resize(bytes.size() - (restore->other_cluster ? 1 : 2));
  }
  return RequestId(XXH3_64bits(bytes.data(), bytes.size()) | 1U);
}

// What was filled in from the fabric's present size is no part of a request: its repeat may follow a growth.
std::optional<OperatorRequest> without_filling(const OperatorRequest& request) {
  if (const auto* fabric = std::get_if<ApplyFabric>(&request.body); fabric != nullptr && fabric->keeps_size) {
    ApplyFabric bare = *fabric;
    std::erase_if(bare.settings, [](const Setting& setting) { return setting.name == "tors"; });
    return OperatorRequest{request.id, std::move(bare)};
  }
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  if (apply == nullptr || !apply->whole_wiring) return std::nullopt;
  ApplySchedule bare = *apply;
  for (ScheduleStep& step : bare.schedule.steps) {
    std::set<SpineId> spines;
    for (const Change& change : step.stage.changes) spines.insert(change.spine);
    step.only_named.assign(spines.begin(), spines.end());
    std::erase_if(step.stage.changes, [](const Change& change) { return change.dst == kNoTor; });
  }
  return OperatorRequest{request.id, std::move(bare)};
}

// As 0.5.0 and 0.6.0 made it of the same file. Empty if the file needs a key that they lacked.
std::optional<OperatorRequest> without_later_keys(const OperatorRequest& request) {
  constexpr auto kLaterKeys = std::to_array<std::string_view>(
      {"packet.gbps", "packet.oversubscription", "demand_aware.ports", "demand_aware.cabling",
       "demand_aware.duplex", "consensus.replace_after_ms", "planner.fill_from_percent",
       "data_plane.relay_over_circuits"});
  const auto* fabric = std::get_if<ApplyFabric>(&request.body);
  if (fabric == nullptr) return std::nullopt;
  const auto is_later = [&](const Setting& each) { return std::ranges::count(kLaterKeys, each.name) > 0; };
  if (std::ranges::any_of(settings_unlike(fabric->settings, list_settings(Fabric())), is_later))
    return std::nullopt;
  ApplyFabric earlier = *fabric;
  std::erase_if(earlier.settings, is_later);
  return OperatorRequest{request.id, std::move(earlier)};
}

}  // namespace

RequestIds ids_of(const OperatorRequest& request, bool key_may_differ) {
  std::vector<RequestId> all;  // The latest first.
  const auto add = [&](const OperatorRequest& form) {
    if (const std::optional<OperatorRequest> bare = without_filling(form))
      all.push_back(bound_to_content(*bare, false));
    all.push_back(bound_to_content(form, key_may_differ));
  };
  add(request);
  if (const std::optional<OperatorRequest> earlier = without_later_keys(request)) add(*earlier);
  return {all.front(), {all.begin() + 1, all.end()}};
}

}  // namespace heliostat
