#include "control/controller/requests/equipment.h"

#include <map>

#include "base/overloaded.h"
#include "control/controller/requests/fibre_count.h"
#include "fabric/rack_classes.h"
#include "fabric/recabling.h"

namespace heliostat {
namespace {

std::string cannot_carry(const Circuit& circuit, std::string_view why) {
  return fmt::format("spine {} cannot carry a circuit from ToR {} to ToR {}: {}", circuit.spine, circuit.src,
                     circuit.dst, why);
}

Result<> check_ends(const Fabric& fabric, const Circuit& circuit) {
  HELIO_TRY(check_has_port(fabric, circuit.spine, circuit.src));
  return check_has_port(fabric, circuit.spine, circuit.dst);
}

// Empty if it fits.
std::string why_misfit(const Site& site, const FibreCount& count, const Circuit& circuit) {
  if (const Result<> cabled = check_ends(site.fabric, circuit); !cabled)
    return cannot_carry(circuit, cabled.error().message);
  if (!site.cabling.joins(circuit.spine, circuit.src, circuit.dst))
    return cannot_carry(circuit, "no fibre joins their devices");
  return count.overfull_bundle(circuit)
             ? cannot_carry(circuit, "other circuits take every fibre between their devices")
             : "";
}

// No request drains a pin, but other cabling can give a drained device's number to one that holds a pin.
std::vector<Misfit> with_drained_pins(const Site& site, const CommittedState& state,
                                      std::vector<Misfit> sorted) {
  const DrainSet drains = recabled(state.facts().drains, site.cabling);
  for (const Circuit& pin : state.facts().pins) {
    const std::optional<Drain> part = drains.covering(site.cabling, pin);
    if (!part) continue;
    const auto place = std::ranges::lower_bound(sorted, pin, {}, &Misfit::circuit);
    if (place == sorted.end() || place->circuit != pin)
      sorted.insert(place,
                    {pin, cannot_carry(pin, fmt::format("with this cabling it is on {}, which is drained",
                                                        part->name()))});
  }
  return sorted;
}

bool is_named_with_another(std::span<const Change> changes, const Circuit& link) {
  return std::ranges::any_of(changes, [&](const Change& other) {
    const auto is_end = [&](TorId tor) { return tor == link.src || tor == link.dst; };
    return other.spine == link.spine && other.dst != kNoTor && is_end(other.src) != is_end(other.dst);
  });
}

// Only the result must fit, as a stage takes effect whole.
Checked<> add_stage(const Site& site, std::span<const Change> changes, FibreCount& count) {
  for (const Change& change : changes) count.apply(change);
  for (const auto& [spine, src, dst] : changes) {
    if (dst == kNoTor) continue;
    const Circuit circuit{spine, src, dst};
    if (const Result<> cabled = check_ends(site.fabric, circuit); !cabled)
      return because(Reason::kNoPort, std::unexpected(cabled.error()));
    if (site.fabric.demand_aware.duplex && !count.wiring().has(circuit) &&
        is_named_with_another(changes, circuit))
      return bad_input("{}",
                       cannot_carry(circuit, "circuits are duplex, and one of those ToRs is given another"));
    if (const std::string why = why_misfit(site, count, circuit); !why.empty())
      return because(Reason::kNoFibre, bad_input("{}", why));
  }
  return {};
}

// `before` is what the earlier parts of the schedule end with.
Checked<> check_circuits(const Site& site, std::span<const Circuit> pins, std::span<const ScheduleStep> steps,
                         std::vector<Change> before = {}) {
  FibreCount count(site);
  for (const auto& [spine, src, dst] : pins) before.push_back({spine, src, dst});
  HELIO_TRY(add_stage(site, before, count));
  for (const ScheduleStep& step : steps) HELIO_TRY(add_stage(site, step.stage.changes, count));
  return {};
}

}  // namespace

SetPins with_whole_links(const Fabric& fabric, SetPins request) {
  if (!fabric.demand_aware.duplex) return request;
  for (std::vector<Circuit>* circuits : {&request.pin, &request.unpin}) {
    std::set<Circuit> both(circuits->begin(), circuits->end());
    for (const auto& [spine, src, dst] : *circuits) both.insert({spine, dst, src});
    circuits->assign(both.begin(), both.end());
  }
  return request;
}

// The changes apply in order, as those of a step that is not staged do.
Stage with_whole_links(const Wiring& wiring, const Stage& stage) {
  std::map<std::pair<SpineId, TorId>, TorId> peers;
  std::set<std::pair<SpineId, TorId>> named;
  for (const auto& [spine, src, dst] : stage.changes) {
    for (const TorId end : {src, dst}) {
      if (end == kNoTor) continue;
      named.emplace(spine, end);
      const TorId old = peers.try_emplace({spine, end}, wiring[spine].dst_of(end)).first->second;
      if (old != kNoTor) peers[{spine, old}] = kNoTor;
    }
    peers[{spine, src}] = dst;
    if (dst != kNoTor) peers[{spine, dst}] = src;
  }
  Stage whole{.blackout = stage.blackout};
  for (const auto& [port, peer] : peers) {
    const auto [spine, tor] = port;
    // A new link displaces both halves of the old ones by itself.
    if (named.contains(port) || peers.at({spine, wiring[spine].src_of(tor)}) == kNoTor)
      whole.changes.push_back({spine, tor, peer});
  }
  return whole;
}

Checked<> check_equipment(const Site& site, const CommittedState& state, const Entry& entry) {
  if (limits_nothing(site)) return {};
  // A pin for other equipment is blocked, and must not stand in the way of other requests.
  const auto pins = [&] { return locked_but_for(state, locked_misfits(site, state)); };
  const auto ports_so_far = [&](bool goes_on) {
    return goes_on ? state.partial_ends().list() : std::vector<Change>();
  };
  return std::visit(
      Overloaded{
          [&](const ScheduleEntry& apply) {
            return check_circuits(site, pins(), apply.schedule.steps,
                                  ports_so_far(state.steps_held(apply.request) > 0));
          },
          [&](const PartEntry& part) {
            return check_circuits(site, pins(), part.schedule.steps, ports_so_far(part.steps_ahead > 0));
          },
          [&](const RestoreEntry& restore) -> Checked<> {
            std::vector<Circuit> locked = restore.pins;
            for (const Reservation& each : restore.reservations.standing)
              std::ranges::copy(each.circuits, std::back_inserter(locked));
            locked = pins_after({}, {.pin = locked});
            if (with_whole_links(site.fabric, {.pin = locked}).pin != locked)
              return bad_input(
                  "the backup pins one-way circuits, or reserves them, but this fabric's are duplex");
            return check_circuits(site, locked, restore.wiring.schedule.steps);
          },
          [&](const SettingEntry& setting) -> Checked<> {
            const auto* change = std::get_if<SetPins>(&setting.change);
            if (change == nullptr || change->pin.empty()) return {};
            SetPins unreserved = *change;
            std::erase_if(unreserved.unpin, [&](const Circuit& circuit) {
              return state.steers(circuit.spine) && state.reservations().holder_of(circuit) != nullptr;
            });
            return check_circuits(site, pins_after(pins(), unreserved), {});
          },
          [](const auto&) { return Checked<>(); },
      },
      entry);
}

Checked<> check_equipment(const Site& site, const Schedule& schedule) {
  return limits_nothing(site) ? Checked<>() : check_circuits(site, {}, schedule.steps);
}

std::vector<Misfit> misfits_in(const Site& site, const Wiring& wiring, std::span<const Circuit> favoured) {
  std::vector<Misfit> misfits;
  if (limits_nothing(site)) return misfits;
  const bool duplex = site.fabric.demand_aware.duplex;
  FibreCount count(site);
  const std::vector<Circuit> sorted = wiring.circuits();
  std::vector<Circuit> in_turn;
  std::ranges::set_intersection(sorted, favoured, std::back_inserter(in_turn));
  std::ranges::set_difference(sorted, favoured, std::back_inserter(in_turn));
  for (const Circuit& circuit : in_turn) {
    const auto [spine, src, dst] = circuit;
    if (duplex && !wiring.has({spine, dst, src})) {
      misfits.push_back({circuit, cannot_carry(circuit, "circuits are duplex, and it has none back")});
    } else if (!duplex || src < dst) {
      count.apply({spine, src, dst});
      const std::string why = why_misfit(site, count, circuit);
      if (why.empty()) continue;
      count.apply({spine, src, kNoTor});
      misfits.push_back({circuit, why});
      if (duplex) misfits.push_back({{spine, dst, src}, why});
    }
  }
  std::ranges::sort(misfits, {}, &Misfit::circuit);
  return misfits;
}

std::vector<Misfit> locked_misfits(const Site& site, const CommittedState& state) {
  if (state.locked().empty()) return {};
  if (limits_nothing(site)) return with_drained_pins(site, state, {});
  Wiring asked(site.fabric);
  std::vector<Circuit> built;
  for (const auto& [spine, src, dst] : state.locked()) {
    asked.apply({spine, src, dst});
    if (!state.wiring().has({spine, src, dst})) continue;
    built.push_back({spine, src, dst});
  }
  // A one-way pin fits a duplex fabric if the wiring happens to have its other half.
  for (const auto& [spine, src, dst] : built) {
    if (site.fabric.demand_aware.duplex && state.wiring().has({spine, dst, src}) &&
        !removes_a_circuit(asked, {spine, dst, src}))
      asked.apply({spine, dst, src});
  }
  return with_drained_pins(site, state, misfits_in(site, asked, built));
}

std::vector<Circuit> locked_but_for(const CommittedState& state, std::span<const Misfit> misfits) {
  std::vector<Circuit> rest;
  std::ranges::copy_if(state.locked(), std::back_inserter(rest), [&](const Circuit& circuit) {
    return !std::ranges::binary_search(misfits, circuit, {}, &Misfit::circuit);
  });
  return rest;
}

}  // namespace heliostat
