#include "control/controller/requests/force.h"

#include <algorithm>

namespace heliostat {

void Force::follow(const OpenRequests& requests) {
  Asked asked;
  for (const OpenRequest& open : requests) {
    if (!open.request.force || !open.client || open.phase < OpenRequest::Phase::kRollingOut) continue;
    asked.schedule |= open.request.id == state_.facts().last_schedule;
    if (const auto* pins = std::get_if<SetPins>(&open.request.body))
      std::ranges::copy(pins->pin, std::back_inserter(asked.pins));
    // A repeat of a drain that has since ended must not force a later one. Only the history can rule that
    // out.
    if (const auto* drain = std::get_if<SetDrained>(&open.request.body);
        drain != nullptr && drain->drained && state_.facts().history.was_undrained(open.request.id) == false)
      asked.drains.add(drain->parts());
  }
  if (asked == asked_) return;
  asked_ = std::move(asked);
  look_at_ = kLongAgo;
}

void Force::planner_changed() {
  forcing_.clear();
  let_go_.clear();
}

bool Force::is_forced(const HeldChange& held) const {
  const auto [spine, src, dst] = held.change;
  if (held.for_drain) return held.darkens && asked_.drains.covering(state_.cabling(), *held.darkens);
  const Reservation* job = state_.reservations().holder_of({spine, src, dst});
  if (job != nullptr && is_forced_for(*job, {spine, src, dst})) return true;
  if (!state_.is_pinned({spine, src, dst})) return job == nullptr && asked_.schedule;
  if (asked_.schedule && state_.intents().asks_for({spine, src, dst})) return true;
  return std::ranges::count(asked_.pins, Circuit{spine, src, dst}) > 0 ||
         (state_.fabric().demand_aware.duplex &&
          std::ranges::count(asked_.pins, Circuit{spine, dst, src}) > 0);
}

// A job must get the circuits that it was granted, and those that replace broken ones. But a planned move
// leaves it its old circuits, so that has only the force of the drain that caused it.
bool Force::is_forced_for(const Reservation& job, const Circuit& circuit) const {
  if (std::ranges::binary_search(job.circuits, circuit)) return true;
  if (asked_.drains.empty()) return false;
  const auto is_forced_off = [&](const Circuit& old) {
    return asked_.drains.covering(state_.cabling(), old).has_value();
  };
  return std::ranges::any_of(state_.wiring().spines(), [&](SpineId spine) {
    const Circuit old{spine, circuit.src, circuit.dst};
    if (!std::ranges::binary_search(job.circuits, old)) return false;
    // One that makes way for another of the job's moves for the same cause.
    return is_forced_off(old) || ((!job.goal.empty() || std::ranges::binary_search(job.displaces, old)) &&
                                  std::ranges::any_of(job.circuits, is_forced_off));
  });
}

bool Force::has_waited_enough(Time now, const HeldChange& held) const {
  if (std::ranges::binary_search(forcing_, held.change)) return true;
  // A job's new circuit is forced first, and its old one only if that did not help.
  if (held.for_drain && held.darkens && state_.is_locked(*held.darkens))
    return now >= std::max(held.since, asked_at_) + 2 * kBlockedAfter;
  return is_blocked(now, held);
}

bool Force::advance(Time now, const Planner& planner, const StagedSteps& fibres) {
  if (now < look_at_ || (asked_ == Asked() && forcing_.empty() && state_.reservations().standing().empty()))
    return false;
  if (look_at_ == kLongAgo) asked_at_ = now;
  look_at_ = now + state_.fabric().control.stuck_after;
  std::vector<Change> forcing;
  const HeldChanges all = planner.progress().held;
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
  return std::exchange(let_go_, let_go) != let_go;
}

}  // namespace heliostat
