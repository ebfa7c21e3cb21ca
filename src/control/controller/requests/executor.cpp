#include "control/controller/requests/executor.h"

#include <algorithm>

#include "base/overloaded.h"
#include "control/controller/requests/request_checks.h"

namespace heliostat {
namespace {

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

Executor::Executor(const LeaderView& view)
    : site_(view.site),
      state_(view.state),
      switches_(view.switches),
      gate_(state_, switches_),
      force_(state_),
      misfits_(locked_misfits(site_, state_)) {
  holds_.locks = std::make_shared<const Locks>(derive_locks(state_, misfits_));
  for (const auto& [change, step, progress] : state_.intents().open()) {
    if (state_.intents().waits(change.spine, change.src)) inherited_.push_back(change);
  }
  for (const auto& [spine, src, dst] : state_.facts().pins) {
    if (!state_.wiring().has({spine, src, dst})) inherited_.push_back({spine, src, dst});
  }
  std::ranges::sort(inherited_);
}

void Executor::attach(Planner* planner, bool by_script) {
  planner_ = planner;
  claims_ = std::make_shared<const Claims>();
  holds_.by_script = by_script;
  holds_.soon_back.clear();
  outdated_ = true;
  force_.planner_changed();
  find_those_behind_jobs();
}

void Executor::committed(Time now, const Entry& entry) {
  std::visit(Overloaded{
                 [&](const StageEntry& staged) {
                   if (builds_a_misfit(staged.stage) || any_job_swaps()) renew_locks();
                 },
                 [&](const TargetEntry& step) { step_committed(now, step); },
                 [&](const ScheduleEntry&) { schedule_began(); },
                 [&](const SettingEntry&) { renew_locks(); },
                 [&](const ReservationEntry& reserved) {
                   if (!reserved.change.empty()) renew_locks();
                 },
                 [&](const RestoreEntry&) {
                   renew_locks();
                   schedule_began();
                 },
                 [&](const DrainEntry&) { renew_locks(); },
                 [](const auto&) {},
             },
             entry);
  // These two are on the path of every retarget, and change no other claim.
  outdated_ |= !std::holds_alternative<StageEntry>(entry) && !std::holds_alternative<NoticeEntry>(entry);
}

void Executor::schedule_began() {
  gate_.schedule_began();
  force_.schedule_began();
  coming_ = {};
  behind_jobs_.clear();
}

void Executor::step_committed(Time now, const TargetEntry& step) {
  gate_.step_committed(now, step.step.step);
  const auto crosses_job = [&](const Change& change) { return clash_with_jobs(state_, change).has_value(); };
  if (!behind_jobs_.empty() || std::ranges::any_of(step.changes, crosses_job)) find_those_behind_jobs();
  if (planner_ != nullptr)
    std::ranges::copy(coming_.soon_replaced(state_, step), std::back_inserter(holds_.soon_back));
}

void Executor::renew_locks() {
  if (!misfits_.empty()) misfits_ = locked_misfits(site_, state_);  // No request adds one.
  Locks locks = derive_locks(state_, misfits_);
  if (locks == *holds_.locks) return;
  holds_.locks = std::make_shared<const Locks>(std::move(locks));
  outdated_ = true;
  find_those_behind_jobs();
}

// A one-way pin fits a duplex fabric once a step has made its link.
bool Executor::builds_a_misfit(const Stage& stage) const {
  return !misfits_.empty() && std::ranges::any_of(stage.changes, [&](const Change& change) {
    const Circuit made{change.spine, change.src, change.dst};
    return std::ranges::binary_search(misfits_, made, {}, &Misfit::circuit);
  });
}

bool Executor::any_job_swaps() const {
  return std::ranges::any_of(state_.reservations().standing(), &Reservation::is_rearranging);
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

RemovalGate::Ports Executor::ports_to_withhold(Time now) {
  std::erase_if(behind_jobs_,
                [&](const auto& port) { return !state_.intents().waits(port.first, port.second); });
  return ports_in_either(gate_.withheld(now), behind_jobs_);
}

void Executor::follow_clients(const OpenRequests& requests) {
  force_.follow(requests);
  gate_.set_forced(force_.of_schedule());
}

bool Executor::advance(Time now, std::optional<SpineId> restarting, const StagedSteps& fibres) {
  // The gate needs the switches' word, and no plan is made before that.
  const bool surveyed = switches_.surveyed(now);
  const RemovalGate::Ports before =
      std::exchange(holds_.withheld, surveyed ? ports_to_withhold(now) : RemovalGate::Ports());
  if (planner_ == nullptr) return false;
  if (surveyed && !inherited_.empty()) {
    inherited_until_ = std::min(inherited_until_, now + (2 * kBlockedAfter));
    if (now >= inherited_until_) inherited_.clear();
  }
  outdated_ |= force_.advance(now, *planner_, fibres);
  if (!std::exchange(outdated_, false) && holds_.withheld == before && restarting == claims_->restart.spine)
    return false;
  holds_.restarting = restarting;
  holds_.let_go = force_.let_go();
  const SharedClaims earlier =
      std::exchange(claims_, std::make_shared<const Claims>(
                                 derive_claims(now, state_, holds_, *claims_, holds_.withheld == before)));
  holds_.soon_back.clear();
  if (claims_->inherited || claims_->steps != earlier->steps) steps_version_ = claims_->version;
  planner_->claim(claims_);
  return !claims_->inherited && (forbids_earlier_moves(*earlier, *claims_, state_.wiring()) ||
                                 !std::ranges::includes(before, holds_.withheld));
}

bool Executor::has_carried_all_steps() const {
  const Carried carried = planner_->progress().carried;
  return carried.version >= steps_version_ && carried.steps_left == 0 && holds_.withheld.empty();
}

bool Executor::lock_waits() const {
  return !std::ranges::all_of(holds_.locks->circuits,
                              [&](const Circuit& lock) { return state_.wiring().has(lock); });
}

std::vector<Change> Executor::open_at(const RemovalGate::Ports& ports) const {
  std::vector<Change> changes;
  for (const auto& [spine, src] : ports) {
    if (state_.intents().is_open(spine, src))
      changes.push_back({spine, src, state_.intents().circuits()[spine].dst_of(src)});
  }
  return changes;
}

std::size_t Executor::left() const {
  return holds_.withheld.size() + (planner_ != nullptr ? planner_->progress().carried.changes_left : 0);
}

std::string Executor::why_withheld() const {
  for (const Change& change : open_at(behind_jobs_)) {
    if (const std::optional<BlockedChange> clash = clash_with_jobs(state_, change))
      return "a change is blocked: " + clash->why;
  }
  const std::optional<Circuit>& dark = gate_.withheld_for().circuit;
  if (!dark || holds_.withheld.empty()) return "";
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
    for (const Change& change : open_at(ports_only_in(holds_.withheld, behind_jobs_))) {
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
