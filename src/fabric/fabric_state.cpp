#include "fabric/fabric_state.h"

#include <map>
#include <set>

#include "fabric/cabling.h"
#include "fabric/wiring.h"

namespace heliostat {
namespace {

std::optional<SpineId> counterpart(SpineId spine, const Fabric& from, const Fabric& to) {
  const SpineKind kind = from.kind_of(spine);
  const std::size_t place = spine.value - from.first_spine(kind);
  return place < to.spines(kind).size() ? std::optional(SpineId(to.first_spine(kind) + place)) : std::nullopt;
}

DrainSet counterparts(const DrainSet& drains, const Fabric& from, const Fabric& to) {
  DrainSet found;
  for (const auto& [spine, tor, device] : drains.parts) {
    const std::optional<SpineId> own = spine ? counterpart(*spine, from, to) : std::nullopt;
    if ((spine && !own) || (tor && tor->value >= to.tors)) continue;
    if (own && tor && !to.has_port(*own, *tor)) continue;
    if (device && own && spine && (own != spine || fibres_of(from, *spine) != fibres_of(to, *own))) continue;
    found.set({own, tor, device}, true);
  }
  return found;
}

// Each keeps those of its circuits that are among the `lit` ones. Two may have become one duplex link.
std::vector<StandingJob> counterparts(std::vector<StandingJob> jobs, const Fabric& from, const Fabric& to,
                                      const std::vector<Circuit>& lit) {
  if (jobs.empty()) return jobs;
  std::set<Circuit> unclaimed(lit.begin(), lit.end());
  for (auto& [request, circuits] : jobs) {
    std::erase_if(request.pairs,
                  [&](const ReservedPair& pair) { return std::max(pair.src, pair.dst).value >= to.tors; });
    for (const auto [spine, src, dst] : std::exchange(circuits, {})) {
      const std::optional<SpineId> own = counterpart(spine, from, to);
      if (!own || unclaimed.erase({*own, src, dst}) == 0) continue;
      circuits.push_back({*own, src, dst});
      if (to.demand_aware.duplex && unclaimed.erase({*own, dst, src}) > 0)
        circuits.push_back({*own, dst, src});
    }
    std::ranges::sort(circuits);
  }
  return jobs;
}

// A job that has lost its circuits is asked for anew, while the set-up has planning paused. So the circuits
// that would have made way for it are left out. `jobs` are the state's own, as they were carried over.
std::vector<Circuit> clear_of_unplaced_jobs(const FabricState& state, const std::vector<StandingJob>& jobs) {
  std::set<TorId> tors;
  for (std::size_t index = 0; index < jobs.size() && !state.paused; ++index) {
    if (!jobs[index].circuits.empty() || state.jobs[index].circuits.empty()) continue;
    for (const ReservedPair& pair : jobs[index].request.pairs) tors.insert({pair.src, pair.dst});
  }
  std::vector<Circuit> circuits = state.circuits;
  std::erase_if(circuits,
                [&](const Circuit& each) { return tors.contains(each.src) || tors.contains(each.dst); });
  return circuits;
}

// Takes circuits for as long as there are ports and fibres for them.
class WiringFiller {
 public:
  WiringFiller(const Fabric& fabric, const Cabling& cabling)
      : fabric_(fabric), cabling_(cabling), wiring_(fabric), fibres_used_(cabling.bundle_count()) {}

  void add(const Circuit& circuit) {
    const auto [spine, src, dst] = circuit;
    if (std::max(src, dst).value >= fabric_.tors || !fits(circuit)) return;
    ++fibres_used_[cabling_.bundle(circuit)];
    if (const Circuit reverse{spine, dst, src}; fabric_.demand_aware.duplex) {
      if (!fits(reverse)) return void(--fibres_used_[cabling_.bundle(circuit)]);
      ++fibres_used_[cabling_.bundle(reverse)];
      wiring_.apply({spine, dst, src});
    }
    wiring_.apply({spine, src, dst});
  }
  [[nodiscard]] bool has(const Circuit& circuit) const { return wiring_.has(circuit); }
  [[nodiscard]] std::vector<Circuit> circuits() const { return wiring_.circuits(); }

 private:
  [[nodiscard]] bool fits(const Circuit& circuit) const {
    const Matching& matching = wiring_[circuit.spine];
    const BundleId bundle = cabling_.bundle(circuit);
    return cabling_.has_port(circuit.spine, circuit.src) && cabling_.has_port(circuit.spine, circuit.dst) &&
           matching.dst_of(circuit.src) == kNoTor && matching.src_of(circuit.dst) == kNoTor &&
           fibres_used_[bundle] < cabling_.capacity(bundle);
  }

  const Fabric& fabric_;
  const Cabling& cabling_;
  Wiring wiring_;
  IdVector<BundleId, std::size_t> fibres_used_;
};

// Gives jobs the circuits that they lack on other equipment, before circuits that nobody has reserved take
// the ports. The leader could not do it, as no circuit makes way for a job while planning is paused.
class JobFiller {
 public:
  // `recorded` is sorted. A job takes those circuits first, so that as little as possible changes.
  JobFiller(const Fabric& fabric, const Cabling& cabling, const FabricState& state,
            const std::vector<Circuit>& recorded)
      : fabric_(fabric), cabling_(cabling), state_(state), recorded_(recorded) {
    for (const StandingJob& job : state.jobs) held_.insert(job.circuits.begin(), job.circuits.end());
  }

  // A job that does not fit as a whole is left with no circuits.
  void complete(StandingJob& job, WiringFiller& lit) {
    std::multiset<std::pair<TorId, TorId>> has;
    for (const Circuit& circuit : job.circuits) has.emplace(circuit.src, circuit.dst);
    std::optional<WiringFiller> trial;
    std::set<Circuit> added;
    for (const auto& [src, dst, rate] : job.request.pairs) {
      while (fabric_.circuit_rate(src, dst) * static_cast<std::int64_t>(has.count({src, dst})) < rate) {
        const std::optional<SpineId> spine = take_spine(src, dst, added, trial ? *trial : trial.emplace(lit));
        if (!spine) return job.circuits.clear();
        added.insert({*spine, src, dst});
        has.emplace(src, dst);
        if (!fabric_.demand_aware.duplex) continue;
        added.insert({*spine, dst, src});
        has.emplace(dst, src);
      }
    }
    for (const Circuit& circuit : added) lit.add(circuit);
    held_.insert(added.begin(), added.end());
    job.circuits.insert(job.circuits.end(), added.begin(), added.end());
    std::ranges::sort(job.circuits);
  }

 private:
  std::optional<SpineId> take_spine(TorId src, TorId dst, const std::set<Circuit>& own,
                                    WiringFiller& lit) const {
    for (const bool was_lit : {true, false}) {
      for (const SpineId spine : fabric_.spines(SpineKind::kDemandAware)) {
        const Circuit circuit{spine, src, dst};
        if (std::ranges::binary_search(recorded_, circuit) != was_lit || own.contains(circuit) ||
            !is_open(circuit))
          continue;
        lit.add(circuit);
        if (lit.has(circuit)) return spine;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_open(const Circuit& circuit) const {
    const auto claims_a_port = [&](const Circuit& pin) {
      return pin.spine == circuit.spine && (pin.src == circuit.src || pin.dst == circuit.dst);
    };
    return !held_.contains(circuit) && !state_.drains.covering(cabling_, circuit) &&
           !state_.waiting_drains.covering(cabling_, circuit) &&
           std::ranges::none_of(state_.waiting_pins, claims_a_port);
  }

  const Fabric& fabric_;
  const Cabling& cabling_;
  const FabricState& state_;
  const std::vector<Circuit>& recorded_;
  std::set<Circuit> held_;
};

std::vector<Fibre> fibres_without(const Fabric& fabric, const std::vector<LostFibres>& lost_fibres) {
  std::map<std::pair<DeviceId, DeviceId>, std::size_t> left;
  for (const LostFibres& lost : lost_fibres) left[{lost.from, lost.to}] += lost.count;
  std::vector<Fibre> working;
  for (const SpineId spine : fabric.spines(SpineKind::kDemandAware)) {
    for (const Fibre& fibre : fibres_of(fabric, spine)) {
      const auto lost = left.find({fibre.from.at.device, fibre.to.at.device});
      if (fibre.from.is_tor() || fibre.to.is_tor() || lost == left.end() || lost->second == 0) {
        working.push_back(fibre);
      } else {
        --lost->second;
      }
    }
  }
  return working;
}

// Those with fibres in but none out, or out but none in.
DrainSet stranded_devices(const std::vector<Fibre>& fibres) {
  std::set<Drain> sending;
  std::set<Drain> receiving;
  for (const auto& [spine, from, to] : fibres) {
    if (!from.is_tor()) sending.insert({.spine = spine, .device = from.at.device});
    if (!to.is_tor()) receiving.insert({.spine = spine, .device = to.at.device});
  }
  DrainSet stranded;
  std::ranges::set_symmetric_difference(sending, receiving, std::back_inserter(stranded.parts));
  return stranded;
}

}  // namespace

void find_waiting_pins(const Fabric& fabric, FabricState& state) {
  const Cabling cabling(fabric);
  WiringFiller filler(fabric, cabling);
  for (const Circuit& circuit : state.circuits) filler.add(circuit);
  for (const Circuit& pin : std::exchange(state.pins, {})) {
    filler.add(pin);
    (filler.has(pin) ? state.pins : state.waiting_pins).push_back(pin);
  }
  std::ranges::set_union(std::exchange(state.circuits, {}), state.pins, std::back_inserter(state.circuits));
}

void leave_to_state(const Fabric& fabric, const FabricState& state, Schedule& staged) {
  std::set<std::pair<SpineId, TorId>> claimed;
  for (const Circuit& pin : state.waiting_pins) claimed.emplace(pin.spine, pin.src);
  const Cabling cabling(fabric);
  for (const StandingJob& job : state.jobs) {
    for (const Circuit& circuit : job.circuits) {
      if (state.waiting_drains.covering(cabling, circuit)) claimed.emplace(circuit.spine, circuit.src);
    }
  }
  Wiring unmoved(fabric);
  for (const auto [spine, src, dst] : state.circuits) unmoved.apply({spine, src, dst});
  for (ScheduleStep& step : staged.steps) {
    std::erase_if(step.stage.changes, [&](const Change& change) {
      const auto [spine, src, dst] = change;
      const TorId recorded = unmoved[spine].dst_of(src);
      if (dst != kNoTor && dst == recorded && !step.stage.blackout) return true;
      unmoved.apply(change);
      unmoved.apply({spine, src, kNoTor});
      return dst == kNoTor && recorded != kNoTor && claimed.contains({spine, src});
    });
  }
  std::erase_if(staged.steps, [](const ScheduleStep& step) {
    return step.stage.changes.empty() && step.only_named.empty();
  });
}

FabricState carry_over(const FabricState& state, const Fabric& from, const Fabric& to) {
  const Cabling cabling(to);
  const auto fill = [&](WiringFiller& filler, const std::vector<Circuit>& circuits) {
    for (const auto [spine, src, dst] : circuits) {
      if (const std::optional<SpineId> own = counterpart(spine, from, to)) filler.add({*own, src, dst});
    }
    return filler.circuits();
  };
  WiringFiller pinned(to, cabling);
  FabricState carried{.pins = fill(pinned, state.pins), .paused = state.paused};
  const WiringFiller only_pins = pinned;
  WiringFiller as_recorded = only_pins;
  std::vector<Circuit> reserved;
  for (const StandingJob& job : state.jobs) std::ranges::copy(job.circuits, std::back_inserter(reserved));
  carried.jobs = counterparts(state.jobs, from, to, fill(as_recorded, reserved));
  std::ranges::set_difference(fill(pinned, state.waiting_pins), carried.pins,
                              std::back_inserter(carried.waiting_pins));
  carried.drains = counterparts(state.drains, from, to);
  carried.waiting_drains = counterparts(state.waiting_drains, from, to);
  const std::vector<Circuit> recorded = fill(as_recorded, state.circuits);
  const auto with_jobs = [&] {
    WiringFiller filler = only_pins;
    for (const StandingJob& job : carried.jobs) {
      for (const Circuit& circuit : job.circuits) filler.add(circuit);
    }
    return filler;
  };
  // In the second round, the jobs that did not fit share the ports that they gave up in the first.
  for (int round = 0; round < 2; ++round) {
    WiringFiller taken = with_jobs();
    JobFiller jobs(to, cabling, carried, recorded);
    for (StandingJob& job : carried.jobs) jobs.complete(job, taken);
  }
  WiringFiller lit = with_jobs();
  carried.circuits = fill(lit, clear_of_unplaced_jobs(state, carried.jobs));
  std::ranges::copy_if(state.dead_tors, std::back_inserter(carried.dead_tors),
                       [&](TorId tor) { return carried.drains.has({.tor = tor}); });
  std::ranges::copy_if(
      state.lost_fibres, std::back_inserter(carried.lost_fibres), [&](const LostFibres& lost) {
        const std::optional<SpineId> spine = cabling.spine_of(lost.from);
        return spine && !counterparts({{{.spine = spine, .device = lost.from}}}, to, from).empty();
      });
  return carried;
}

void take_out_lost_fibres(Fabric& fabric, FabricState& state) {
  if (state.lost_fibres.empty()) return;
  const Fabric whole = fabric;
  auto& own = fabric.demand_aware.cabling.own;
  std::vector<LostFibres> lost = std::exchange(state.lost_fibres, {});
  own = std::make_shared<const std::vector<Fibre>>(fibres_without(whole, lost));
  state = carry_over(state, fabric, fabric);

  // No cabling may have a device that light cannot cross, so a drain stands in for the loss of its fibres.
  const DrainSet stranded = stranded_devices(*own);
  for (const Drain& part : stranded.parts) {
    state.waiting_drains.set(part, false);
    if (state.drain_count() < kMostDrains) state.drains.set(part, true);
    std::erase_if(lost, [&](const LostFibres& fibres) {
      return fibres.from == part.device || fibres.to == part.device;
    });
  }
  if (!stranded.empty()) own = std::make_shared<const std::vector<Fibre>>(fibres_without(whole, lost));
}

}  // namespace heliostat
