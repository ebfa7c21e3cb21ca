// How a schedule and its steps change the committed state.
#include <algorithm>

#include "control/controller/state/committed_state.h"

namespace heliostat {
namespace {

// A removal on a switch that is down may start before that switch has lit the earlier steps' circuits, so
// `unlit_from` stays behind. Returns all that such a step counts on, and nothing for any other.
std::vector<Circuit> unsettled_footing(const CommittedState& state, const TargetEntry& entry) {
  const RunningSchedule& running = *state.facts().schedule;
  const auto removes = [&](const Change& change) {
    const Matching& matching = state.wiring()[change.spine];
    const TorId held = matching.dst_of(change.src);
    return held != change.dst &&
           (held != kNoTor || (change.dst != kNoTor && matching.src_of(change.dst) != kNoTor));
  };
  if (running.unlit_from >= entry.step.step || std::ranges::none_of(entry.changes, removes)) return {};
  Wiring made = state.footings().running().value_or(Wiring(state.fabric()));
  for (std::uint64_t step = running.unlit_from; step < entry.step.step; ++step) {
    for (const Change& change : running.schedule.steps[step].stage.changes) {
      if (state.steers(change.spine)) made.apply(change);
    }
  }
  return made.circuits();
}

}  // namespace

Result<> CommittedState::take(Token /*term*/, const TargetEntry& entry) {
  renew_rollback_point();
  HELIO_TRY(add_target(entry.changes, entry.displaces_for_good));
  if (facts_.schedule && facts_.schedule->request == entry.step.schedule &&
      entry.step.step == footings_.steps_named()) {
    footings_.name(fabric_, entry.changes);
    footings_.take_over(wiring_, entry.changes);
    footings_.add_apart(entry.changes, unsettled_footing(*this, entry));
  }
  finish_step(entry.step);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const TargetReachedEntry& /*entry*/) {
  clear_target();
  return {};
}

Result<> CommittedState::take(Token /*term*/, const ScheduleEntry& entry) {
  return begin_schedule(entry, false);
}

Result<> CommittedState::begin_schedule(const ScheduleEntry& entry, bool restores) {
  renew_rollback_point();
  const RequestId before = std::exchange(facts_.last_schedule, entry.request);
  if (stands(before)) remember(before, facts_.schedule || has_target());
  remember(entry.request);
  facts_.history.keep_wiring_before(entry.request, wiring_, !schedule_waits(), entry.pause_planning);
  facts_.restated.reset();
  const bool restates = restores || facts_.history.is_rollback(entry.request);
  if (restates) keep_restated(entry);
  facts_.paused |= entry.pause_planning;
  end_schedule();
  if (steps_held(entry.request) == 0) drop_partial();
  if (entry.checked_at && !entry.schedule.steps.empty()) HELIO_TRY(await_schedule(entry, restates));
  StepList steps = std::exchange(facts_.partial.steps, {});
  drop_partial();
  if (entry.schedule.steps.empty()) {
    clear_target();
  } else {
    steps.append(entry.schedule.steps);
    facts_.schedule = {
        entry.request, {entry.schedule.staged, std::move(steps)}, entry.proposed_at - entry.start};
    if (entry.starts_by_date) facts_.schedule->start_date = entry.start;
    if (!entry.checked_at && !entry.starts_by_date) recover_start_date(facts_);
  }
  return {};
}

// Requires that the parts that are held, if any, are its own.
Result<> CommittedState::await_schedule(const ScheduleEntry& entry, bool restates) {
  using enum UnheldRequest::Kind;
  if (restates) {
    await_holding({entry.request, kEarlierWiring});
    return {};
  }
  for (const ScheduleStep& step : entry.schedule.steps) partial_ends_.add(step);
  std::vector<Change> ports = partial_ends_.list();
  for (const Change& port : ports) HELIO_TRY(check_spine(port.spine));
  await_holding({entry.request, entry.pause_planning ? kScheduleThatPauses : kSchedule, std::move(ports)});
  return {};
}

void recover_start_date(CommittedFacts& facts) {
  if (!facts.schedule || facts.schedule->next_step > 0) return;
  for (const StoredRequest& record : facts.history.records) {
    if (record.request == facts.schedule->request) facts.schedule->start_date = record.asked.start;
  }
}

Result<> CommittedState::take(Token /*term*/, const ProgressEntry& entry) {
  if (!facts_.schedule || facts_.schedule->request != entry.schedule) return {};
  facts_.schedule->elapsed = entry.elapsed;
  add_footings(
      std::exchange(facts_.schedule->unlit_from, std::min(entry.unlit_from, facts_.schedule->next_step)));
  return {};
}

// After a snapshot, this also recalls which ports the steps so far have named.
void CommittedState::add_footings(std::uint64_t from_step) {
  const StoredSchedule& schedule = facts_.schedule->schedule;
  while (!schedule.staged && footings_.steps_named() < facts_.schedule->next_step)
    footings_.name(fabric_, schedule.steps[footings_.steps_named()].stage.changes);
  for (std::uint64_t step = from_step; step < facts_.schedule->unlit_from; ++step) {
    for (const Change& change : facts_.schedule->schedule.steps[step].stage.changes) {
      if (steers(change.spine)) footings_.add(fabric_, change);
    }
  }
}

Result<> CommittedState::take(Token /*term*/, const PartEntry& entry) {
  if (entry.steps_ahead == 0) drop_partial();
  facts_.partial.request = entry.of;
  facts_.partial.steps.append(entry.schedule.steps);
  for (const ScheduleStep& step : entry.schedule.steps) HELIO_TRY(note_partial_ports(step));
  return {};
}

Result<> CommittedState::note_partial_ports(const ScheduleStep& step) {
  for (const Change& change : step.stage.changes) HELIO_TRY(check_spine(change.spine));
  partial_ports_.add(step.stage.changes);
  partial_ends_.add(step);
  return {};
}

void CommittedState::drop_partial() {
  to_free_.push_back(std::exchange(facts_.partial, {}).steps);
  partial_ports_.clear();
  partial_ends_.clear();
}

void CommittedState::end_schedule() {
  if (facts_.schedule) to_free_.push_back(std::move(facts_.schedule->schedule.steps));
  facts_.schedule.reset();
  std::vector<Change> waiting = footings_.empty() ? std::vector<Change>() : target();
  std::erase_if(waiting,
                [&](const Change& change) { return wiring_[change.spine].dst_of(change.src) == change.dst; });
  footings_.end_schedule(wiring_, waiting);
}

void CommittedState::finish_step(const StepOf& step) {
  if (!facts_.schedule || facts_.schedule->request != step.schedule) return;
  RunningSchedule& running = *facts_.schedule;
  if (step.step >= running.schedule.steps.size() - 1) return end_schedule();
  running.next_step = std::max(running.next_step, step.step + 1);
  running.elapsed = running.schedule.steps[step.step].at;
}

// A source whose new receiver a later change takes stays in the target, now to be disconnected. So does
// the present source of a receiver that the target had taken, and now gives up.
Result<> CommittedState::add_target(std::span<const Change> changes, bool displaces_for_good) {
  for (const Change& change : changes) {
    HELIO_TRY(check_spine(change.spine));
    const TorId given_up = target_connections_[change.spine].dst_of(change.src);
    if (displaces_for_good && given_up != kNoTor) {
      if (const TorId holder = wiring_[change.spine].src_of(given_up); holder != kNoTor)
        name_in_target(change.spine, holder);
    }
    target_connections_.apply(change);
    name_in_target(change.spine, change.src);
  }
  return {};
}

void CommittedState::name_in_target(SpineId spine, TorId src) {
  if (!target_.test_set((spine.value - facts_.shape.first_spine) * fabric_.tors + src.value)) ++target_size_;
}

std::optional<TorId> CommittedState::target_of(SpineId spine, TorId src) const {
  if (!target_.test((spine.value - facts_.shape.first_spine) * fabric_.tors + src.value)) return std::nullopt;
  return target_connections_[spine].dst_of(src);
}

bool CommittedState::target_displaces(const Circuit& circuit) const {
  const TorId claimant = target_connections_[circuit.spine].src_of(circuit.dst);
  return target_of(circuit.spine, circuit.src).value_or(circuit.dst) != circuit.dst ||
         (claimant != kNoTor && claimant != circuit.src);
}

void CommittedState::clear_target() {
  footings_.target_cleared();
  for (const Change& change : target()) target_connections_.apply({change.spine, change.src, kNoTor});
  target_.reset();
  target_size_ = 0;
}

std::vector<Change> CommittedState::target() const {
  std::vector<Change> changes;
  changes.reserve(target_size_);
  for (std::size_t port = target_.find_first(); changes.size() < target_size_;
       port = target_.find_next(port)) {
    const SpineId spine(facts_.shape.first_spine + port / fabric_.tors);
    const TorId src(port % fabric_.tors);
    changes.push_back({spine, src, target_connections_[spine].dst_of(src)});
  }
  return changes;
}

}  // namespace heliostat
