#include "control/controller/requests/staged_steps.h"

#include "control/controller/live/stage_order.h"
#include "control/controller/requests/equipment.h"

namespace heliostat {

StagedSteps::StagedSteps(const LeaderView& view)
    : view_(view), site_(view.site), state_(view.state), first_port_(site_.fabric.spine_count()) {
  if (!limits_nothing(site_)) ahead_.emplace(site_).add(state_.wiring().circuits());
  for (const SpineId spine : state_.wiring().spines())
    first_port_[spine] = state_.wiring()[spine].dst_of(TorId(0));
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

// A fibre that one change frees may serve another. One that can get none holds up no other.
std::vector<Circuit> StagedSteps::in_way_of(std::span<const Change> changes) const {
  std::vector<Circuit> circuits;
  const auto add = [&](const Circuit& old) { circuits.push_back(old); };
  for (const Change& change : changes) for_each_displaced(state_.wiring(), change, add);
  if (changes.empty() || !ahead_ || site_.cabling.plain()) return circuits;
  count(uncounted_.size());
  FibreCount after = view_.on_working_fibres(*ahead_);
  for (const auto& [spine, src, dst] : circuits) {
    if (after.wiring().has({spine, src, dst})) after.apply({spine, src, kNoTor});
  }
  for (const Change& change : changes) {
    if (const FibreCount::Displaced gone = after.make({&change, 1}, price_for(change)))
      std::ranges::for_each(*gone, add);
  }
  return circuits;
}

bool StagedSteps::can_make_any(std::span<const Change> changes) const {
  if (changes.empty() || !ahead_) return !changes.empty();
  count(uncounted_.size());
  FibreCount after = view_.on_working_fibres(*ahead_);
  return std::ranges::any_of(changes, [&](const Change& change) {
    return after.displaced_by({&change, 1}, price_for(change)).has_value();
  });
}

FibrePrice StagedSteps::price() const {
  return [this](const Circuit& old) {
    return state_.intents().asks_for(old) || state_.is_locked(old) ? std::nullopt
                                                                   : std::optional(view_.load_of(old));
  };
}

// A job takes first the fibres that it was placed on. Once a pause is done, the others are the operator's.
FibrePrice StagedSteps::price_for(const Change& change) const {
  const Reservation* job = state_.reservations().holder_of({change.spine, change.src, change.dst});
  if (job == nullptr) return price();
  const auto pauses = [](const UnheldRequest& open) {
    return open.kind != UnheldRequest::Kind::kPins && open.kind != UnheldRequest::Kind::kSchedule;
  };
  const bool paused = state_.facts().paused && std::ranges::none_of(state_.followed(), pauses);
  return [job, paused, usual = price()](const Circuit& old) -> std::optional<Rate> {
    const std::optional<Rate> load = usual(old);
    if (load && std::ranges::binary_search(job->displaces, old)) return Rate();
    return load && !paused ? std::optional(*load + Rate(1)) : std::nullopt;
  };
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
    FibreCount::Displaced gone = view_.on_working_fibres(*ahead_).make(stage.changes, price());
    // A step does not wait for a repair: a circuit that only a failed fibre could serve stays dark.
    if (!gone) gone = ahead_->displaced_by(stage.changes, price());
    if (!gone) return std::unexpected(gone.error());
    FibreCount by_ports = view_.on_working_fibres(*ahead_);
    for (const Change& change : stage.changes) by_ports.apply(change);
    std::vector<Change> evictions;
    for (const auto& [spine, src, dst] : *gone) {
      if (by_ports.wiring().has({spine, src, dst})) evictions.push_back({spine, src, kNoTor});
    }
    const auto short_of_fibres = std::ranges::find_if(stage.changes, [&](const Change& change) {
      return change.dst != kNoTor && by_ports.overfull_bundle({change.spine, change.src, change.dst});
    });
    if (!evicts && !evictions.empty() && short_of_fibres != stage.changes.end())
      return std::unexpected(*short_of_fibres);
    stage.changes.insert(stage.changes.begin(), evictions.begin(), evictions.end());
  }
  return site_.fabric.demand_aware.duplex ? with_whole_links(ahead_->wiring(), stage) : stage;
}

}  // namespace heliostat
