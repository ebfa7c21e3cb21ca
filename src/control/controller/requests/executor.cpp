#include "control/controller/requests/executor.h"

#include <algorithm>

#include "control/controller/requests/request_checks.h"

namespace heliostat {
namespace {

bool is_blocked(Time now, const HeldChange& held) {
  return !ends_by_itself(held.wait) && now >= held.since + kBlockedAfter;
}

RemovalGate::Ports ports_only_in(const RemovalGate::Ports& one, const RemovalGate::Ports& other) {
  RemovalGate::Ports ports;
  std::ranges::set_difference(one, other, std::back_inserter(ports));
  return ports;
}

// Of a circuit on a drained part. The planner takes every locked one to be about to get another.
std::string why_it_stays(const CommittedState& state, const Circuit& circuit, Wait wait) {
  const Reservation* job = state.reservations().holder_of(circuit);
  return job != nullptr && job->moving_to.empty()
             ? fmt::format("job {} has yet to find room for it elsewhere", job->job)
             : std::string(reason_of(wait));
}

RemovalGate::Ports ports_in_either(const RemovalGate::Ports& one, const RemovalGate::Ports& other) {
  RemovalGate::Ports ports;
  std::ranges::set_union(one, other, std::back_inserter(ports));
  return ports;
}

}  // namespace

Executor::Executor(const CommittedState& state, const SwitchLinks& switches)
    : state_(state), gate_(state, switches) {
  for (const auto& [change, step, progress] : state.intents().open()) {
    if (state.intents().waits(change.spine, change.src)) inherited_.push_back(change);
  }
  for (const auto& [spine, src, dst] : state.facts().pins) {
    if (!state.wiring().has({spine, src, dst})) inherited_.push_back({spine, src, dst});
  }
  std::ranges::sort(inherited_);
}

void Executor::attach(Planner* planner) {
  planner_ = planner;
  offered_ = false;
  forcing_.clear();
  let_go_.clear();
  find_those_behind_jobs();
}

// Every port is named, since the planner adds disconnects of its own when one change replaces another.
bool Executor::schedule_began() {
  gate_.schedule_began();
  coming_ = {};
  withheld_.clear();
  behind_jobs_.clear();
  forced_.schedule = false;
  if (planner_ != nullptr) planner_->claim(claimed::NewSchedule{});
  if (planner_ == nullptr || planner_->progress().target_left == 0) return false;
  std::vector<Change> ports;
  for (const SpineId spine : state_.wiring().spines()) {
    for (const TorId src : state_.wiring()[spine].tors()) ports.push_back({spine, src, kNoTor});
  }
  planner_->claim(claimed::Withdrawn{std::move(ports)});
  return true;
}

// The step may replace withheld intents, and leave disconnects in their place of which the planner cannot
// know. So all others that wait are taken back, and advance() offers what the gate then passes.
void Executor::step_committed(Time now, const TargetEntry& step) {
  gate_.step_committed(now, step.step.step);
  const auto crosses_job = [&](const Change& change) { return clash_with_jobs(state_, change).has_value(); };
  if (!behind_jobs_.empty() || std::ranges::any_of(step.changes, crosses_job)) find_those_behind_jobs();
  if (!offered_) return;
  planner_->claim(claimed::SoonBack{now, coming_.soon_replaced(state_, step)});
  if (withheld_.empty() && behind_jobs_.empty()) return planner_->claim(claimed::Target{now, step.changes});
  const Intents& intents = state_.intents();
  for (const Intent& intent : intents.open()) {
    const auto [spine, src, dst] = intent.change;
    if (intents.waits(spine, src) || intent.step == step.step.step) withheld_.emplace_back(spine, src);
  }
  std::ranges::sort(withheld_);
  withheld_.erase(std::ranges::unique(withheld_).begin(), withheld_.end());
  planner_->claim(claimed::Withdrawn{open_at(withheld_)});
}

bool Executor::unpinned(std::span<const Circuit> pins) {
  if (planner_ == nullptr || planner_->progress().target_left == 0) return false;
  std::vector<Change> ports;
  for (const auto& [spine, src, dst] : pins) {
    if (state_.steers(spine) && !state_.intents().is_open(spine, src)) ports.push_back({spine, src, dst});
  }
  planner_->claim(claimed::Withdrawn{std::move(ports)});
  return true;
}

void Executor::find_those_behind_jobs() {
  behind_jobs_.clear();
  const Intents& intents = state_.intents();
  if (intents.open_count() == 0 || state_.reservations().standing().empty()) return;
  for (const auto& [change, step, progress] : intents.open()) {
    if (intents.waits(change.spine, change.src) && clash_with_jobs(state_, change))
      behind_jobs_.emplace_back(change.spine, change.src);
  }
}

void Executor::locked_changed() {
  find_those_behind_jobs();
  if (!offered_ || behind_jobs_.empty()) return;
  planner_->claim(claimed::Withdrawn{open_at(behind_jobs_)});
  withheld_ = ports_in_either(withheld_, behind_jobs_);
}

RemovalGate::Ports Executor::ports_to_withhold(Time now) {
  std::erase_if(behind_jobs_,
                [&](const auto& port) { return !state_.intents().waits(port.first, port.second); });
  return ports_in_either(gate_.withheld(now), behind_jobs_);
}

bool Executor::advance(Time now, const StagedSteps& fibres) {
  if (offered_ && !inherited_.empty()) {
    inherited_until_ = std::min(inherited_until_, now + (2 * kBlockedAfter));
    if (now >= inherited_until_) inherited_.clear();
  }
  RemovalGate::Ports withheld = ports_to_withhold(now);
  bool withdrew = false;
  if (planner_ != nullptr && !std::exchange(offered_, true)) {
    std::vector<Change> changes;
    for (const Intent& intent : state_.intents().open()) {
      if (!std::ranges::binary_search(withheld, std::pair(intent.change.spine, intent.change.src)))
        changes.push_back(intent.change);
    }
    planner_->claim(claimed::NewSchedule{state_.intents().circuits().circuits()});
    planner_->claim(claimed::Target{kLongAgo, changes});
  } else if (planner_ != nullptr && withheld != withheld_) {
    const std::vector<Change> stopped = open_at(ports_only_in(withheld, withheld_));
    withdrew = !stopped.empty();
    planner_->claim(claimed::Withdrawn{stopped});
    planner_->claim(claimed::Target{kLongAgo, open_at(ports_only_in(withheld_, withheld))});
  }
  withheld_ = std::move(withheld);
  if (planner_ != nullptr &&
      (forced_ != Forced() || !forcing_.empty() || !state_.reservations().standing().empty()))
    renew_forced(now, fibres);
  return withdrew;
}

std::vector<Change> Executor::open_at(const RemovalGate::Ports& ports) const {
  std::vector<Change> changes;
  for (const auto& [spine, src] : ports) {
    if (state_.intents().is_open(spine, src))
      changes.push_back({spine, src, state_.intents().circuits()[spine].dst_of(src)});
  }
  return changes;
}

void Executor::force(Forced forced) {
  if (forced == forced_) return;
  forced_ = std::move(forced);
  gate_.set_forced(forced_.schedule);
  force_at_ = kLongAgo;
}

bool Executor::is_forced(const HeldChange& held) const {
  const auto [spine, src, dst] = held.change;
  if (held.for_drain) return held.darkens && forced_.drains.covering(state_.cabling(), *held.darkens);
  const Reservation* job = state_.reservations().holder_of({spine, src, dst});
  if (job != nullptr && is_forced_for(*job, {spine, src, dst})) return true;
  if (!state_.is_pinned({spine, src, dst})) return job == nullptr && forced_.schedule;
  if (forced_.schedule && state_.intents().asks_for({spine, src, dst})) return true;
  return std::ranges::count(forced_.pins, Circuit{spine, src, dst}) > 0 ||
         (state_.fabric().demand_aware.duplex &&
          std::ranges::count(forced_.pins, Circuit{spine, dst, src}) > 0);
}

// A job must get the circuits that it was granted, and those that replace broken ones. But a planned move
// leaves it its old circuits, so that has only the force of the drain that caused it.
bool Executor::is_forced_for(const Reservation& job, const Circuit& circuit) const {
  if (std::ranges::binary_search(job.circuits, circuit)) return true;
  if (forced_.drains.empty()) return false;
  const auto is_forced_off = [&](const Circuit& old) {
    return forced_.drains.covering(state_.cabling(), old).has_value();
  };
  return std::ranges::any_of(state_.wiring().spines(), [&](SpineId spine) {
    const Circuit old{spine, circuit.src, circuit.dst};
    if (!std::ranges::binary_search(job.circuits, old)) return false;
    // One that makes way for another of the job's moves for the same cause.
    return is_forced_off(old) || ((!job.goal.empty() || std::ranges::binary_search(job.displaces, old)) &&
                                  std::ranges::any_of(job.circuits, is_forced_off));
  });
}

// Only what is blocked is forced, so a request that can go through without loss still does.
bool Executor::has_waited_enough(Time now, const HeldChange& held) const {
  if (std::ranges::binary_search(forcing_, held.change)) return true;
  // A job's new circuit is forced first, and its old one only if that did not help.
  if (held.for_drain && held.darkens && state_.is_locked(*held.darkens))
    return now >= std::max(held.since, forced_at_) + 2 * kBlockedAfter;
  return is_blocked(now, held);
}

void Executor::renew_forced(Time now, const StagedSteps& fibres) {
  if (now < force_at_) return;
  if (force_at_ == kLongAgo) forced_at_ = now;
  force_at_ = now + state_.fabric().control.stuck_after;
  std::vector<Change> forcing;
  const HeldChanges all = planner_->progress().held;
  for (const HeldChange& held : *all) {
    if (has_waited_enough(now, held) && is_forced(held)) forcing.push_back(held.change);
  }
  forcing_ = std::move(forcing);
  std::vector<Circuit> let_go = fibres.in_way_of(forcing_);
  for (const auto& [spine, src, dst] : forcing_) {
    if (dst != kNoTor) let_go.push_back({spine, src, dst});
  }
  std::ranges::sort(let_go);
  let_go.erase(std::ranges::unique(let_go).begin(), let_go.end());
  if (std::exchange(let_go_, let_go) != let_go) planner_->claim(claimed::LetGo{let_go});
}

std::size_t Executor::left() const {
  return withheld_.size() + (planner_ != nullptr ? planner_->progress().target_left : 0);
}

std::string Executor::why_withheld() const {
  for (const Change& change : open_at(behind_jobs_)) {
    if (const std::optional<BlockedChange> clash = clash_with_jobs(state_, change))
      return "a change is blocked: " + clash->why;
  }
  const std::optional<Circuit>& dark = gate_.withheld_for().circuit;
  if (!dark || withheld_.empty()) return "";
  return "a step that has begun removes circuits, and waits until " + gate_.awaited_of(*dark);
}

bool Executor::has_judged_all() const {
  const auto judged = [](const HeldChange& held) { return held.for_drain || held.wait != Wait::kTurn; };
  return planner_ == nullptr || std::ranges::all_of(*planner_->progress().held, judged);
}

void Executor::list_blocked(Time now, bool of_drains, BlockedChanges& blocked) const {
  if (const RemovalGate::Obstacle& obstacle = gate_.withheld_for();
      !of_drains && obstacle.circuit && obstacle.blocks(now)) {
    const Circuit dark = *obstacle.circuit;
    for (const Change& change : open_at(ports_only_in(withheld_, behind_jobs_))) {
      blocked.add(change, [&] {
        return fmt::format("an earlier step's circuit from ToR {} to ToR {} on spine {} {}", dark.src,
                           dark.dst, dark.spine,
                           gate_.is_only_narrow(dark) ? "has a small MTU or no IPv6" : "is dark");
      });
    }
  }
  for (const Change& change : of_drains ? std::vector<Change>() : open_at(behind_jobs_)) {
    if (const std::optional<BlockedChange> clash = clash_with_jobs(state_, change))
      blocked.add(change, [&] { return clash->why; });
  }
  if (planner_ == nullptr) return;
  const HeldChanges all = planner_->progress().held;
  for (const HeldChange& held : *all) {
    if (held.for_drain != of_drains || held.wait == Wait::kTrial || ends_by_itself(held.wait)) continue;
    if (!is_blocked(now, held) && !std::ranges::binary_search(inherited_, held.change)) continue;
    blocked.add(held.change, [&] {
      if (!held.darkens) return std::string(reason_of(held.wait));
      return fmt::format("it would remove the circuit from ToR {} to ToR {}, but {}", held.darkens->src,
                         held.darkens->dst, reason_of(held.wait));
    });
  }
}

std::string Executor::why_drain_waits(const Drain& part) const {
  if (planner_ == nullptr) return "";
  const HeldChanges all = planner_->progress().held;
  for (const HeldChange& held : *all) {
    if (!held.for_drain || held.wait == Wait::kTurn || !held.darkens ||
        !part.covers(state_.cabling(), *held.darkens))
      continue;
    return fmt::format("that from ToR {} to ToR {} on spine {} stays because {}", held.darkens->src,
                       held.darkens->dst, held.darkens->spine,
                       why_it_stays(state_, *held.darkens, held.wait));
  }
  return "";
}

}  // namespace heliostat
