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
    if (device && own && spine && (own != spine || fibres_of(from, *spine) != fibres_of(to, *own))) continue;
    found.set({own, tor, device}, true);
  }
  return found;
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
    return matching.dst_of(circuit.src) == kNoTor && matching.src_of(circuit.dst) == kNoTor &&
           fibres_used_[bundle] < cabling_.capacity(bundle);
  }

  const Fabric& fabric_;
  const Cabling& cabling_;
  Wiring wiring_;
  IdVector<BundleId, std::size_t> fibres_used_;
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
  WiringFiller lit = pinned;
  carried.circuits = fill(lit, state.circuits);
  std::ranges::set_difference(fill(pinned, state.waiting_pins), carried.pins,
                              std::back_inserter(carried.waiting_pins));
  carried.drains = counterparts(state.drains, from, to);
  carried.waiting_drains = counterparts(state.waiting_drains, from, to);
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
