#include "control/controller/request_watch.h"

#include <algorithm>

#include "control/controller/fabric_requests.h"
#include "control/controller/request_kinds.h"
#include "protocol/spine_use.h"

namespace heliostat {

std::map<SpineId, OpenRequest::Awaited> RequestWatch::spines_changed(const OperatorRequest& request) const {
  std::map<SpineId, OpenRequest::Awaited> spines;
  if (const auto* pins = std::get_if<SetPins>(&request.body)) {
    for (const Circuit& pin : pins->pin) {
      if (state_.steers(pin.spine)) spines[pin.spine].needed = true;
    }
  }
  if (restates_wiring(request)) {
    for (const SpineId spine : state_.wiring().spines()) spines[spine].needed = true;
  }
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  if (apply == nullptr) return spines;
  for (const auto& [spine, keeps_circuits] :
       apply->steps_ahead > 0 ? apply->spines : spines_used_by(apply->schedule)) {
    if (state_.steers(spine)) spines[spine].needed = keeps_circuits;
  }
  return spines;
}

std::optional<OperatorReply> RequestWatch::outcome(Time now, OpenRequest& open) const {
  if (const std::string& halted = state_.facts().halted;
      !halted.empty() && std::holds_alternative<Restore>(open.request.body))
    return OperatorReply{.text = "the switches keep their circuits for now, as " + halt_refusal(halted)};
  if (const auto* change = std::get_if<SetDrained>(&open.request.body)) return await_drain(*change);
  return await_switches(now, open);
}

std::optional<OperatorReply> RequestWatch::await_drain(const SetDrained& change) const {
  const DrainSet& drains = state_.facts().drains;
  const std::optional<std::size_t> index = drains.index_of(change.part);
  if (index.has_value() != change.drained)
    return OperatorReply{.outcome = Outcome::kReplaced, .text = "a later request has undone it"};
  if (index) return drains_.views()[*index].waits.empty() ? std::optional(OperatorReply()) : std::nullopt;
  const auto [spine, tor] = change.part;
  const auto overlaps = std::ranges::find_if(drains.parts, [&](const Drain& other) {
    return spine && tor ? other == Drain{.spine = spine} || other == Drain{.tor = tor}
                        : (spine && other.spine == spine) || (tor && other.tor == tor);
  });
  return OperatorReply{.text = overlaps == drains.parts.end() ? "" : overlaps->name() + " is still drained"};
}

bool RequestWatch::is_rolled_out(const OperatorRequest& request) const {
  const CommittedFacts& facts = state_.facts();
  if (std::holds_alternative<SetPaused>(request.body) || std::holds_alternative<ApplyFabric>(request.body))
    return !rollout_.winding_down();
  if (const auto* pins = std::get_if<SetPins>(&request.body)) {
    return !rollout_.winding_down() && std::ranges::all_of(pins->pin, [&](const Circuit& pin) {
      return !std::ranges::binary_search(facts.pins, pin) || state_.wiring().has(pin);
    });
  }
  return facts.last_schedule != request.id ||
         (!facts.schedule && !state_.has_target() && !rollout_.winding_down());
}

std::optional<OperatorReply> RequestWatch::await_switches(Time now, OpenRequest& open) const {
  const RememberedRequest* remembered = state_.find_request(open.request.id);
  if (remembered != nullptr && remembered->unfinished) {
    return OperatorReply{.outcome = Outcome::kReplaced,
                         .text = "another schedule replaced it before it had finished"};
  }
  if (open.phase == OpenRequest::Phase::kRollingOut) {
    if (!is_rolled_out(open.request)) return std::nullopt;
    for (auto& [spine, awaited] : open.awaited) awaited.epoch = state_.spine(spine).last.epoch;
    open.phase = OpenRequest::Phase::kLighting;
  }
  std::vector<SpineId> down;
  for (const auto& [spine, awaited] : open.awaited) {
    if (switches_.holds(spine, awaited.epoch)) continue;
    if (awaited.needed || !switches_.down(now, spine)) return std::nullopt;
    down.push_back(spine);
  }
  if (const auto* apply = std::get_if<ApplyFabric>(&open.request.body)) return fabric_outcome(state_, *apply);
  if (down.empty()) return OperatorReply{};
  return OperatorReply{
      .text = fmt::format("these switches are down, and hear of their disconnects when they return: {}",
                          fmt::join(down, ", "))};
}

}  // namespace heliostat
