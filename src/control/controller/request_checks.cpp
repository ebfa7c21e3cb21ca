#include "control/controller/request_checks.h"

#include <charconv>
#include <map>

namespace heliostat {
namespace {

// Finds the pin that a change would displace.
class PinnedPorts {
 public:
  void add(const Circuit& pin) {
    by_src_[{pin.spine, pin.src}] = pin;
    by_dst_[{pin.spine, pin.dst}] = pin;
  }

  // Null unless another circuit is pinned to one of the change's ports.
  [[nodiscard]] const Circuit* in_way_of(const Change& change) const {
    if (by_src_.empty()) return nullptr;
    for (const auto& [pins, tor] : {std::pair{&by_src_, change.src}, std::pair{&by_dst_, change.dst}}) {
      const auto found = pins->find({change.spine, tor});
      if (found != pins->end() && (found->second.src != change.src || found->second.dst != change.dst))
        return &found->second;
    }
    return nullptr;
  }

 private:
  std::map<std::pair<SpineId, TorId>, Circuit> by_src_;
  std::map<std::pair<SpineId, TorId>, Circuit> by_dst_;
};

Result<> check_change(const CommittedState& state, const PinnedPorts& pinned, const Change& change) {
  if (!state.steers(change.spine)) return bad_input("spine {} is not demand-aware", change.spine);
  if (const auto part = state.facts().drains.covering({change.spine, change.src, change.dst});
      part && change.dst != kNoTor)
    return bad_input("{} is drained; undrain it first", part->name());
  const Circuit* pin = pinned.in_way_of(change);
  if (pin == nullptr) return {};
  return bad_input("it would displace the pinned circuit from ToR {} to ToR {} on spine {}; unpin that first",
                   pin->src, pin->dst, pin->spine);
}

// Unpinning a circuit that is not pinned is a harmless repeat, unless one of its ports stays pinned.
Result<> check_unpins(const CommittedState& state, const SetPins& request) {
  PinnedPorts staying;
  for (const Circuit& pin : pins_after(state.facts().pins, {.unpin = request.unpin})) staying.add(pin);
  for (const Circuit& named : request.unpin) {
    const Circuit* pin = staying.in_way_of({named.spine, named.src, named.dst});
    if (pin == nullptr) continue;
    return bad_input(
        "on spine {0} the pinned circuit is from ToR {1} to ToR {2}, not from {3} to {4}. "
        "`heliostat schedule unpin {0} {1} {2}` frees it",
        pin->spine, pin->src, pin->dst, named.src, named.dst);
  }
  return {};
}

Result<> check_steps(const CommittedState& state, const Schedule& schedule, std::uint64_t steps_ahead) {
  const StepList& ahead = state.facts().partial.steps;
  if (steps_ahead > 0 && (schedule.steps.empty() || schedule.steps.front().at < ahead[steps_ahead - 1].at))
    return bad_input("a part of it is empty or out of order");
  if (schedule.size() + (steps_ahead > 0 ? ahead.changes() : 0) > kMaxScheduleChanges)
    return bad_input("it has more than {} changes", kMaxScheduleChanges);
  PinnedPorts pinned;
  for (const Circuit& pin : state.facts().pins) pinned.add(pin);
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes) HELIO_TRY(check_change(state, pinned, change));
  }
  return {};
}

}  // namespace

Result<ScheduleEntry> schedule_entry(const CommittedState& state, Time now, RequestId id,
                                     ApplySchedule request) {
  if (request.start && !is_plausible(*request.start)) return bad_input("its start time is out of range");
  HELIO_TRY(check_steps(state, request.schedule, request.steps_ahead));
  return ScheduleEntry{id, request.start.value_or(now), request.pause_planning, std::move(request.schedule),
                       now};
}

Result<PartEntry> part_entry(const CommittedState& state, const SchedulePart& request) {
  HELIO_TRY(check_steps(state, request.schedule, request.steps_ahead));
  return PartEntry{request.of, request.steps_ahead, request.schedule};
}

Result<> check_request(const CommittedState& state, const SetPins& request) {
  if (!request.pin.empty() && (state.facts().schedule || state.has_target())) {
    return bad_input("a schedule is running, and could displace the pin; wait for it, or apply an empty one");
  }
  HELIO_TRY(check_unpins(state, request));
  PinnedPorts pinned;
  for (const Circuit& pin : pins_after(state.facts().pins, request)) {
    HELIO_TRY(check_change(state, pinned, {pin.spine, pin.src, pin.dst}));
    pinned.add(pin);
  }
  return {};
}

Result<> check_request(const Site& site, const CommittedState& state, const SetDrained& request) {
  const CommittedFacts& facts = state.facts();
  const Drain& part = request.part;
  if (!request.drained || facts.drains.has(part)) return {};
  if (facts.drains.parts.size() >= kMostDrains)
    return bad_input("at most {} parts can be drained at once", kMostDrains);
  if (part.spine && part.spine->value < site.layout.first_switch)
    return bad_input("this cluster does not route over spine {}: drain it in the ToRs' own routing",
                     *part.spine);
  if ((!part.spine || state.steers(*part.spine)) && (facts.schedule || state.has_target()))
    return bad_input("a schedule is running, and could use {}; wait for it, or apply an empty one",
                     part.name());
  for (const Circuit& pin : facts.pins) {
    if (part.covers(pin))
      return bad_input("{} holds a pinned circuit. `heliostat schedule unpin {} {} {}` frees it", part.name(),
                       pin.spine, pin.src, pin.dst);
  }
  DrainSet drains = facts.drains;
  drains.set(part, true);
  const std::uint64_t pairs = site.pairs_cut_off_by(drains, {});
  if (pairs == 0) return {};
  return bad_input("without {}, {} pairs of ToRs would have no static or rotor path", part.name(), pairs);
}

Result<FabricEntry> fabric_entry(const CommittedState& state, RequestId id, const ApplyFabric& request) {
  FabricEntry entry{.request = id};
  const std::string tors = value_of(request.settings, "tors");
  std::ignore = std::from_chars(tors.data(), tors.data() + tors.size(), entry.tors);
  if (entry.tors < state.fabric().tors)
    return bad_input("it has {} ToRs, and the cluster {}. A cluster cannot shrink, but ToRs can be drained",
                     entry.tors, state.fabric().tors);
  const bool grows = entry.tors > state.fabric().tors;
  const std::vector<Setting> running = list_settings(state.fabric());
  std::vector<std::string> fixed;
  for (const Setting& setting : request.settings) {
    const auto& [name, value] = setting;
    if (changes_live(name)) {
      entry.settings.push_back(setting);
    } else if (value != value_of(running, name) &&
               !(grows && (name == "tors" || name.ends_with(".matchings")))) {
      fixed.push_back(fmt::format("{} from {} to {}", name, value_of(running, name), value));
    }
  }
  if (!fixed.empty()) {
    return bad_input(
        "nothing was applied, as a running cluster cannot change {}. A key that the file leaves out has its "
        "default. To change such a key, edit fabric.toml on every machine and restart the cluster",
        fmt::join(fixed, ", "));
  }
  HELIO_TRY(with_settings(state.fabric(), entry.settings));
  return entry;
}

}  // namespace heliostat
