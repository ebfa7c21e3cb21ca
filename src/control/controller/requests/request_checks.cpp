#include "control/controller/requests/request_checks.h"

#include "base/overloaded.h"
#include "control/controller/requests/equipment.h"
#include "control/controller/requests/fabric_requests.h"
#include "fabric/rack_classes.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

// In one step, which cannot be split. A file can disconnect a port and connect it, and no more.
constexpr std::size_t kMostChangesOfAPort = 2;

Wiring wiring_of(const CommittedState& state, std::span<const Circuit> circuits) {
  Wiring wiring(state.fabric());
  for (const auto& [spine, src, dst] : circuits) wiring.apply({spine, src, dst});
  return wiring;
}

Checked<> check_change(const CommittedState& state, const Wiring& pinned, const Change& change) {
  if (!state.steers(change.spine)) return bad_input("spine {} is not demand-aware", change.spine);
  if (const auto part =
          state.facts().drains.covering(state.cabling(), {change.spine, change.src, change.dst});
      part && change.dst != kNoTor)
    return because(Reason::kDrained, bad_input("{} is drained; undrain it first", part->name()));
  const std::optional<Circuit> pin = first_displaced(pinned, change);
  if (!pin) return {};
  if (const Reservation* holder = state.reservations().holder_of(*pin)) {
    return because(Reason::kReserved, bad_input("it would displace the circuit from ToR {} to ToR {} on "
                                                "spine {}, which job {} has reserved; release that first",
                                                pin->src, pin->dst, pin->spine, holder->job));
  }
  return because(
      Reason::kPinned,
      bad_input("it would displace the pinned circuit from ToR {} to ToR {} on spine {}; unpin that first",
                pin->src, pin->dst, pin->spine));
}

// Unpinning a circuit that is not pinned is a harmless repeat, unless one of its ports stays pinned.
Checked<> check_unpins(const CommittedState& state, const Wiring& staying, const SetPins& request) {
  for (const Circuit& named : request.unpin) {
    // A pin from before circuits were duplex has only one half, and another may hold the other's ports.
    if (!state.steers(named.spine) ||
        (state.fabric().demand_aware.duplex && state.is_pinned({named.spine, named.dst, named.src})))
      continue;
    const std::optional<Circuit> pin = first_displaced(staying, {named.spine, named.src, named.dst});
    if (!pin) continue;
    return because(
        Reason::kPinned,
        bad_input("on spine {0} the pinned circuit is from ToR {1} to ToR {2}, not from {3} to {4}. "
                  "`heliostat schedule unpin {0} {1} {2}` frees it",
                  pin->spine, pin->src, pin->dst, named.src, named.dst));
  }
  return {};
}

Checked<> check_steps(const CommittedState& state, const Schedule& schedule, std::uint64_t steps_ahead) {
  const StepList& ahead = state.facts().partial.steps;
  if (steps_ahead > 0 && (schedule.steps.empty() || schedule.steps.front().at < ahead[steps_ahead - 1].at))
    return bad_input("a part of it is empty or out of order");
  if (schedule.size() + (steps_ahead > 0 ? ahead.changes() : 0) > kMaxScheduleChanges)
    return because(Reason::kLimit, bad_input("it has more than {} changes", kMaxScheduleChanges));
  const Wiring pinned = wiring_of(state, state.locked());
  const std::vector<Circuit> reserved = state.reservations().wiring().circuits();
  const auto check_blackout = [&](SpineId spine) -> Checked<> {
    const auto first = std::ranges::lower_bound(reserved, spine, {}, &Circuit::spine);
    if (first == reserved.end() || first->spine != spine) return {};
    return because(
        Reason::kReserved,
        bad_input("it would black out spine {}, where job {} has reserved circuits; release those first",
                  spine, state.reservations().holder_of(*first)->job));
  };
  // A job may have come to a spine since the earlier parts were checked.
  for (const SpineId spine : state.wiring().spines()) {
    if (steps_ahead > 0 && state.partial_ports().blacks_out(spine)) HELIO_TRY(check_blackout(spine));
  }
  for (const ScheduleStep& step : schedule.steps) {
    if (step.stage.changes.size() >
        kMostChangesOfAPort * state.facts().shape.tors * state.facts().shape.spines)
      return bad_input("a step changes some port more than {} times", kMostChangesOfAPort);
    for (const Change& change : step.stage.changes) HELIO_TRY(check_change(state, pinned, change));
    for (const SpineId spine : step.only_named) {
      if (!state.steers(spine)) return bad_input("spine {} is not demand-aware", spine);
    }
    if (!step.stage.blackout) continue;
    for (const Change& change : step.stage.changes) HELIO_TRY(check_blackout(change.spine));
    for (const SpineId spine : step.only_named) HELIO_TRY(check_blackout(spine));
  }
  return {};
}

Checked<> check_pins(const CommittedState& state, const SetPins& request) {
  if (!request.pin.empty() && state.schedule_runs()) {
    return because(
        Reason::kScheduleRunning,
        bad_input("a schedule is running, and could displace the pin; wait for it, or apply an empty one"));
  }
  Wiring pinned = wiring_of(state, pins_after(state.facts().pins, {.unpin = request.unpin}));
  HELIO_TRY(check_unpins(state, pinned, request));
  for (const auto& [spine, src, dst] : state.reservations().wiring().circuits())
    pinned.apply({spine, src, dst});
  Wiring asked(state.fabric());
  for (const auto& [spine, src, dst] : request.pin) {
    HELIO_TRY(check_change(state, pinned, {spine, src, dst}));
    if (const std::optional<Circuit> other = first_displaced(asked, {spine, src, dst})) {
      return bad_input("it pins both ToR {} to ToR {} and ToR {} to ToR {} on spine {}, which share a port",
                       other->src, other->dst, src, dst, spine);
    }
    asked.apply({spine, src, dst});
  }
  return {};
}

Checked<> check_drain(const Site& site, PathCounts& counts, const CommittedState& state,
                      const SetDrained& request) {
  const CommittedFacts& facts = state.facts();
  const DrainSet named = request.parts();
  const DrainSet added = request.drained ? named.without(facts.drains) : DrainSet();
  if (facts.drains.parts.size() + added.parts.size() > kMostDrains)
    return because(Reason::kLimit, bad_input("at most {} parts can be drained at once", kMostDrains));
  DrainSet drains = request.drained ? facts.drains : facts.drains.without(named);
  drains.add(added);
  if (drains == facts.drains) return {};
  HELIO_TRY(check_hosts_fit_growths(site, facts, drains));
  if (!request.drained) return {};
  const Drain& part = added.parts.front();
  if (part.device && site.cabling.spine_of(*part.device) != part.spine)
    return bad_input("the leader's fabric has no such device as {}", *part.device);
  for (const auto& [spine, tor, device] : added.parts) {
    if (const Result<> cabled = spine && tor ? check_has_port(site.fabric, *spine, *tor) : Result<>();
        !cabled)
      return because(Reason::kNoPort, std::unexpected(cabled.error()));
  }
  if (part.spine && part.spine->value < site.layout.first_switch)
    return bad_input("this cluster does not route over spine {}: drain it in the ToRs' own routing",
                     *part.spine);
  if ((!part.spine || state.steers(*part.spine)) && state.schedule_runs())
    return because(Reason::kScheduleRunning,
                   bad_input("a schedule is running, and could use {}; wait for it, or apply an empty one",
                             part.name()));
  for (const Circuit& pin : facts.pins) {
    if (const std::optional<Drain> holder = added.covering(site.cabling, pin))
      return because(Reason::kPinned,
                     bad_input("{} holds a pinned circuit. `heliostat schedule unpin {} {} {}` frees it",
                               holder->name(), pin.spine, pin.src, pin.dst));
  }
  const std::uint64_t pairs = counts.cut_off_by(drains);
  if (pairs == 0) return check_growths_allow(site, counts, facts, drains, part);
  return because(Reason::kNoPath, bad_input("without {}, {} pairs of ToRs would have no static or rotor path",
                                            name_of_parts(request), pairs));
}

BlockedChange blocked_by(const Reservation& job, const Circuit& held, const Change& change) {
  return {change, fmt::format("job {} has had to move its circuit from ToR {} to ToR {} there", job.job,
                              held.src, held.dst)};
}

}  // namespace

Checked<ScheduleEntry> schedule_entry(const CommittedState& state, Time now, RequestId id,
                                      ApplySchedule request) {
  if (request.start && !is_plausible(*request.start)) return bad_input("its start time is out of range");
  HELIO_TRY(check_steps(state, request.schedule, request.steps_ahead));
  return ScheduleEntry{.request = id,
                       .start = request.start.value_or(now),
                       .pause_planning = request.pause_planning,
                       .schedule = std::move(request.schedule),
                       .proposed_at = now,
                       .starts_by_date = request.start && !request.by_leaders_clock};
}

std::optional<BlockedChange> clash_with_jobs(const CommittedState& state, const ScheduleStep& step) {
  const Reservations& jobs = state.reservations();
  if (jobs.standing().empty()) return std::nullopt;
  std::set<SpineId> spines_seen;
  const auto clash_of = [&](const Change& change, bool moves) -> std::optional<BlockedChange> {
    std::optional<Circuit> held = moves ? first_displaced(jobs.wiring(), change) : std::nullopt;
    if (step.stage.blackout && spines_seen.insert(change.spine).second) {
      for (const TorId src : jobs.wiring()[change.spine].tors()) {
        if (!held) held = first_displaced(jobs.wiring(), {change.spine, src, kNoTor});
      }
    }
    return held ? std::optional(blocked_by(*jobs.holder_of(*held), *held, change)) : std::nullopt;
  };
  for (const Change& change : step.stage.changes) {
    if (std::optional<BlockedChange> clash = clash_of(change, true)) return clash;
  }
  for (const SpineId spine : step.only_named) {
    if (std::optional<BlockedChange> clash = clash_of({spine, TorId(0), kNoTor}, false)) return clash;
  }
  for (const Reservation& job : jobs.standing()) {
    if (!job.is_rearranging()) continue;
    const Wiring way_back = wiring_of(state, job.swapped());
    for (const Change& change : step.stage.changes) {
      if (const std::optional<Circuit> old = first_displaced(way_back, change))
        return blocked_by(job, *old, change);
    }
  }
  return std::nullopt;
}

std::optional<BlockedChange> clash_with_jobs(const CommittedState& state, const Change& change) {
  const std::optional<Circuit> held = first_displaced(state.reservations().wiring(), change);
  if (!held) return std::nullopt;
  return blocked_by(*state.reservations().holder_of(*held), *held, change);
}

bool breaks_pause(const CommittedState& state, const Reservation& job) {
  if (!state.facts().paused) return false;
  bool takes = false;
  for (const auto& [spine, src, dst] : job.moving_to) {
    if (std::ranges::binary_search(job.circuits, Circuit{spine, src, dst})) continue;
    for_each_displaced(state.wiring(), {spine, src, dst}, [&](const Circuit& old) {
      takes |=
          !std::ranges::binary_search(job.moved_from, old) && !std::ranges::binary_search(job.displaces, old);
    });
  }
  return takes;
}

Checked<PartEntry> part_entry(const CommittedState& state, const SchedulePart& request) {
  HELIO_TRY(check_steps(state, request.schedule, request.steps_ahead));
  return PartEntry{request.of, request.steps_ahead, request.schedule};
}

Checked<Entry> steering_entry(const Site& site, PathCounts& counts, const CommittedState& state, Time now,
                              OperatorRequest& request) {
  const RequestId id = request.id;
  return std::visit(
      Overloaded{
          [&](ApplySchedule& apply) -> Checked<Entry> {
            return schedule_entry(state, now, id, std::move(apply));
          },
          [&](SetPins& named) -> Checked<Entry> {
            const SetPins pins = with_whole_links(site.fabric, named);
            HELIO_TRY(check_pins(state, pins));
            return SettingEntry{id, pins};
          },
          [&](SetPaused& paused) -> Checked<Entry> { return SettingEntry{id, paused}; },
          [&](SetDrained& change) -> Checked<Entry> {
            HELIO_TRY(check_drain(site, counts, state, change));
            const bool reroutes = change.drained && is_routed_around(site, change.part);
            return DrainEntry{.request = id, .change = change, .awaits_room = reroutes && !request.force};
          },
          [&](ApplyFabric& apply) -> Checked<Entry> { return fabric_entry(site, counts, state, id, apply); },
          [](auto&) -> Checked<Entry> { return bad_input("this request changes nothing"); },
      },
      request.body);
}

}  // namespace heliostat
