#include "control/controller/requests/staged_steps.h"

#include "control/controller/live/stage_order.h"
#include "control/controller/requests/equipment.h"

namespace heliostat {

StagedSteps::StagedSteps(const Site& site, const CommittedState& state, const DemandTable& demand)
    : site_(site), state_(state), demand_(demand), first_port_(site.fabric.spine_count()) {
  if (!limits_nothing(site)) ahead_.emplace(site).add(state.wiring().circuits());
  for (const SpineId spine : state.wiring().spines())
    first_port_[spine] = state.wiring()[spine].dst_of(TorId(0));
}

void StagedSteps::count(std::size_t most) const {
  for (; ahead_ && most > 0 && !uncounted_.empty(); --most, uncounted_.pop_front())
    ahead_->add(std::span(&uncounted_.front(), 1));
}

void StagedSteps::proposed(const Stage& stage) {
  if (uncounted_.size() > site_.fabric.tors * site_.fabric.demand_aware.spines) count(stage.changes.size());
  if (ahead_) uncounted_.insert(uncounted_.end(), stage.changes.begin(), stage.changes.end());
  for (const auto& [spine, src, dst] : stage.changes) {
    if (src == TorId(0) || dst == first_port_[spine]) first_port_[spine] = src == TorId(0) ? dst : kNoTor;
  }
  if (!state_.facts().schedule || state_.facts().drains.empty()) return;
  for (const Change& change : stage.changes) {
    if (const std::optional<Circuit> drained = drained_circuit_at(change)) displaced_.insert(*drained);
  }
}

// A stage names a spine only through a change, so a spine that has none gets one that moves nothing.
std::expected<Stage, Change> StagedSteps::stage_of(const ScheduleStep& step, bool evicts) const {
  Stage stage = HELIO_TRY(fitted(step.stage, evicts));
  for (const SpineId spine : step.only_named) {
    const TorId peer = first_port_[spine];
    stage.changes.insert(stage.changes.begin(), {spine, TorId(0), peer});
    if (site_.fabric.demand_aware.duplex && peer != kNoTor)
      stage.changes.insert(stage.changes.begin(), {spine, peer, TorId(0)});
  }
  return in_recorded_order(site_.fabric, std::move(stage));
}

// A step may have given the port another circuit since the planner chose to disconnect it, or have taken the
// fibre that the planner found for a pin. No step touches the ports of a pin.
std::optional<Stage> StagedSteps::beside_steps(Stage stage, bool evicts) const {
  count(uncounted_.size());
  stage.blackout = false;
  std::erase_if(stage.changes, [&](const Change& change) {
    if (change.dst != kNoTor) return !state_.is_locked({change.spine, change.src, change.dst});
    const std::optional<Circuit> drained = drained_circuit_at(change);
    return !drained || displaced_.contains(*drained) || (ahead_ && !ahead_->wiring().has(*drained));
  });
  std::expected<Stage, Change> fits = fitted(std::move(stage), evicts);
  return fits ? std::optional(in_recorded_order(site_.fabric, *std::move(fits))) : std::nullopt;
}

std::vector<Circuit> StagedSteps::in_way_of(std::vector<Change> changes) const {
  std::vector<Circuit> circuits;
  for (const Change& change : fitted({std::move(changes)}, true).value_or(Stage()).changes)
    for_each_displaced(state_.wiring(), change, [&](const Circuit& old) { circuits.push_back(old); });
  return circuits;
}

// The committed circuit on the change's transmit port, if it should be drained.
std::optional<Circuit> StagedSteps::drained_circuit_at(const Change& change) const {
  const Circuit held{change.spine, change.src, state_.wiring()[change.spine].dst_of(change.src)};
  return held.dst != kNoTor && state_.facts().drains.covering(site_.cabling, held) ? std::optional(held)
                                                                                   : std::nullopt;
}

std::expected<Stage, Change> StagedSteps::fitted(Stage stage, bool evicts) const {
  if (!ahead_) return stage;
  count(uncounted_.size());
  if (!site_.cabling.plain()) {
    FibreCount after = *ahead_;
    FibreCount own(site_);
    for (const Change& change : stage.changes) {
      after.apply(change);
      own.apply(change);
    }
    std::vector<Change> evictions;
    for (const Change& change : stage.changes) {
      const Circuit circuit{change.spine, change.src, change.dst};
      if (change.dst == kNoTor || !after.wiring().has(circuit)) continue;
      while (const std::optional<BundleId> bundle = after.overfull_bundle(circuit)) {
        const std::optional<Circuit> victim =
            evicts ? lightest_in(*bundle, after.wiring(), own.wiring()) : std::nullopt;
        if (!victim) return std::unexpected(change);
        after.apply(evictions.emplace_back(victim->spine, victim->src, kNoTor));
      }
    }
    stage.changes.insert(stage.changes.begin(), evictions.begin(), evictions.end());
  }
  return site_.fabric.demand_aware.duplex ? with_whole_links(ahead_->wiring(), stage) : stage;
}

std::optional<Circuit> StagedSteps::lightest_in(BundleId bundle, const Wiring& after,
                                                const Wiring& own) const {
  const SpineId spine = site_.cabling.ends(bundle).spine;
  std::vector<std::pair<Rate, Circuit>> others;
  for (const TorId src : after[spine].tors()) {
    const Circuit circuit{spine, src, after[spine].dst_of(src)};
    if (circuit.dst != kNoTor && site_.cabling.bundle(circuit) == bundle &&
        !state_.intents().asks_for(circuit) && !state_.is_locked(circuit) && !own.has(circuit))
      others.emplace_back(demand_.rate(src, circuit.dst), circuit);
  }
  return others.empty() ? std::nullopt : std::optional(std::ranges::min(others).second);
}

}  // namespace heliostat
