#include "control/controller/requests/equipment.h"

#include <map>

#include "base/overloaded.h"

namespace heliostat {
namespace {

bool limits_nothing(const Site& site) { return site.cabling.plain() && !site.fabric.demand_aware.duplex; }

std::string cannot_carry(const Circuit& circuit, std::string_view why) {
  return fmt::format("spine {} cannot carry a circuit from ToR {} to ToR {}: {}", circuit.spine, circuit.src,
                     circuit.dst, why);
}

// A wiring, and how many fibres of each bundle it takes.
class FibreCount {
 public:
  explicit FibreCount(const Site& site)
      : cabling_(site.cabling),
        duplex_(site.fabric.demand_aware.duplex),
        wiring_(site.fabric),
        taken_(site.cabling.bundle_count()) {}

  // Only the result must fit, as a stage takes effect whole.
  Result<> add_stage(std::span<const Change> changes) {
    for (const Change& change : changes) apply(change);
    for (const auto& [spine, src, dst] : changes) {
      if (dst == kNoTor) continue;
      const Circuit circuit{spine, src, dst};
      if (duplex_ && !wiring_.has(circuit) && is_named_with_another(changes, circuit))
        return bad_input(
            "{}", cannot_carry(circuit, "circuits are duplex, and one of those ToRs is given another"));
      if (const std::string why = why_not(circuit); !why.empty()) return bad_input("{}", why);
    }
    return {};
  }

  void apply(const Change& change) {
    const std::optional<Change> other = duplex_ ? other_half(wiring_[change.spine], change) : std::nullopt;
    apply_half(change);
    if (other) apply_half(*other);
  }

  // Empty if it fits.
  [[nodiscard]] std::string why_not(const Circuit& circuit) const {
    if (!cabling_.joins(circuit.spine, circuit.src, circuit.dst))
      return cannot_carry(circuit, "no fibre joins their devices");
    if (is_overfull(circuit) || (duplex_ && is_overfull({circuit.spine, circuit.dst, circuit.src})))
      return cannot_carry(circuit, "other circuits take every fibre between their devices");
    return "";
  }

 private:
  static bool is_named_with_another(std::span<const Change> changes, const Circuit& link) {
    return std::ranges::any_of(changes, [&](const Change& other) {
      const auto is_end = [&](TorId tor) { return tor == link.src || tor == link.dst; };
      return other.spine == link.spine && other.dst != kNoTor && is_end(other.src) != is_end(other.dst);
    });
  }

  void apply_half(const Change& change) {
    if (wiring_[change.spine].dst_of(change.src) == change.dst) return;
    for_each_displaced(wiring_, change, [&](const Circuit& old) { --taken_[cabling_.bundle(old)]; });
    wiring_.apply(change);
    if (change.dst != kNoTor) ++taken_[cabling_.bundle(change.spine, change.src, change.dst)];
  }

  [[nodiscard]] bool is_overfull(const Circuit& circuit) const {
    return !cabling_.plain() &&
           taken_[cabling_.bundle(circuit)] > cabling_.capacity(cabling_.bundle(circuit));
  }

  const Cabling& cabling_;
  bool duplex_;
  Wiring wiring_;
  IdVector<BundleId, std::size_t> taken_;
};

Result<> check_circuits(const Site& site, std::span<const Circuit> pins, const auto& steps) {
  FibreCount count(site);
  std::vector<Change> pinned;
  for (const auto& [spine, src, dst] : pins) pinned.push_back({spine, src, dst});
  HELIO_TRY(count.add_stage(pinned));
  for (std::size_t step = 0; step < steps.size(); ++step)
    HELIO_TRY(count.add_stage(steps[step].stage.changes));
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

// A new link displaces both halves of the old ones by itself. The far end of one that is only removed is left
// alone if the stage names it too, since it may be getting another link.
Stage with_whole_links(const Wiring& wiring, const Stage& stage) {
  std::map<std::pair<SpineId, TorId>, TorId> peers;
  for (const Change& change : stage.changes) {
    if (change.dst != kNoTor) continue;
    peers[{change.spine, change.src}] = kNoTor;
    if (const auto other = other_half(wiring[change.spine], change))
      peers[{change.spine, other->src}] = kNoTor;
  }
  for (const auto& [spine, src, dst] : stage.changes) {
    if (dst == kNoTor) continue;
    peers[{spine, src}] = dst;
    peers[{spine, dst}] = src;
  }
  Stage whole{.blackout = stage.blackout};
  for (const auto& [port, peer] : peers) whole.changes.push_back({port.first, port.second, peer});
  return whole;
}

Result<> check_equipment(const Site& site, const CommittedState& state, const Entry& entry) {
  if (limits_nothing(site)) return {};
  const std::vector<Circuit>& pins = state.facts().pins;
  return std::visit(
      Overloaded{
          [&](const ScheduleEntry& apply) { return check_circuits(site, pins, apply.schedule.steps); },
          [&](const PartEntry& part) { return check_circuits(site, pins, part.schedule.steps); },
          [&](const RestoreEntry& restore) -> Result<> {
            if (with_whole_links(site.fabric, {.pin = restore.pins}).pin != restore.pins)
              return bad_input("the backup pins one-way circuits, but this fabric's are duplex");
            return check_circuits(site, restore.pins, restore.wiring.schedule.steps);
          },
          [&](const SettingEntry& setting) -> Result<> {
            const auto* change = std::get_if<SetPins>(&setting.change);
            return change != nullptr ? check_circuits(site, pins_after(pins, *change), StepList())
                                     : Result<>();
          },
          [](const auto&) { return Result<>(); },
      },
      entry);
}

std::vector<Misfit> misfits_in(const Site& site, const Wiring& wiring) {
  std::vector<Misfit> misfits;
  if (limits_nothing(site)) return misfits;
  const bool duplex = site.fabric.demand_aware.duplex;
  FibreCount count(site);
  for (const Circuit& circuit : wiring.circuits()) {
    const auto [spine, src, dst] = circuit;
    if (duplex && !wiring.has({spine, dst, src})) {
      misfits.push_back({circuit, cannot_carry(circuit, "circuits are duplex, and it has none back")});
    } else if (!duplex || src < dst) {
      count.apply({spine, src, dst});
      const std::string why = count.why_not(circuit);
      if (why.empty()) continue;
      count.apply({spine, src, kNoTor});
      misfits.push_back({circuit, why});
      if (duplex) misfits.push_back({{spine, dst, src}, why});
    }
  }
  std::ranges::sort(misfits, {}, &Misfit::circuit);
  return misfits;
}

Result<> check_requests_fit(const Site& site, const CommittedState& state) {
  if (limits_nothing(site)) return {};
  const CommittedFacts& facts = state.facts();
  Wiring asked(site.fabric);
  for (const Intent& intent : state.intents().open()) asked.apply(intent.change);
  for (const auto& [spine, src, dst] : facts.pins) asked.apply({spine, src, dst});
  const std::vector<Misfit> misfits = misfits_in(site, asked);
  Result<> fits = misfits.empty() ? Result<>() : bad_input("{}", misfits.front().why);
  // Only so many steps are looked at, as a change of leader waits for this. A switch refuses any later
  // misfit.
  constexpr std::size_t kMostChangesChecked = 1 << 16;
  if (fits && facts.schedule && facts.schedule->schedule.steps.changes() <= kMostChangesChecked)
    fits = check_circuits(site, facts.pins, facts.schedule->schedule.steps);
  if (fits) return {};
  return bad_input(
      "a pin or a running schedule is for other equipment, as {}. Start with the earlier fabric file, and "
      "unpin "
      "or cancel it",
      fits.error().message);
}

}  // namespace heliostat
