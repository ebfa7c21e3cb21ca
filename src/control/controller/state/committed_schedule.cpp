// How a schedule and its steps change the committed state.
#include <algorithm>

#include "control/controller/state/committed_state.h"

namespace heliostat {

Result<> CommittedState::take(Token /*term*/, const TargetEntry& entry) {
  renew_rollback_point();
  for (const Change& change : entry.changes) HELIO_TRY(check_spine(change.spine));
  intents_.add(static_cast<std::uint32_t>(entry.step.step), entry.changes, entry.displaces_for_good);
  finish_step(entry.step);
  return {};
}

Result<> CommittedState::take(Token /*term*/, const TargetReachedEntry& /*entry*/) {
  facts_.schedule ? intents_.settle_all() : intents_.clear();
  return {};
}

Result<> CommittedState::take(Token /*term*/, const ScheduleEntry& entry) {
  return begin_schedule(entry, false);
}

Result<> CommittedState::begin_schedule(const ScheduleEntry& entry, bool restores) {
  renew_rollback_point();
  const RequestId before = std::exchange(facts_.last_schedule, entry.request);
  if (stands(before)) remember(before, schedule_runs() ? RequestEnd::kReplaced : find_request(before)->end);
  if (schedule_runs()) close(before, RequestEnd::kReplaced);
  remember(entry.request);
  facts_.history.keep_wiring_before(entry.request, wiring_, !schedule_waits(), entry.pause_planning);
  if (const auto& records = facts_.history.records;
      !records.empty() && records.back().request == entry.request)
    lasting_.schedule_began(records.back(), !schedule_waits());
  facts_.restated.reset();
  const bool restates = restores || facts_.history.is_rollback(entry.request);
  if (restates) keep_restated(entry);
  facts_.paused |= entry.pause_planning;
  end_schedule();
  intents_.clear();
  if (steps_held(entry.request) == 0) drop_partial();
  if (entry.checked_at && !entry.schedule.steps.empty()) HELIO_TRY(await_schedule(entry, restates));
  StepList steps = std::exchange(facts_.partial.steps, {});
  drop_partial();
  if (!entry.schedule.steps.empty()) {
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
  if (facts_.schedule && facts_.schedule->request == entry.schedule) facts_.schedule->elapsed = entry.elapsed;
  return {};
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
  partial_ports_.add(step);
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
}

// Where fibres can run out, any leader must know the schedule's own circuits, as a later step takes others'
// fibres.
void CommittedState::note_staged_step(const StepOf& step) {
  if (!facts_.schedule || facts_.schedule->request != step.schedule) return;
  const StepList& steps = facts_.schedule->schedule.steps;
  const bool is_kept = !cabling_.plain() && step.step < steps.size();
  if (is_kept) intents_.add(static_cast<std::uint32_t>(step.step), steps[step.step].stage.changes, false);
  finish_step(step);
  if (is_kept) facts_.schedule ? intents_.settle_all() : intents_.clear();
}

void CommittedState::finish_step(const StepOf& step) {
  if (!facts_.schedule || facts_.schedule->request != step.schedule) return;
  RunningSchedule& running = *facts_.schedule;
  if (step.step >= running.schedule.steps.size() - 1) return end_schedule();
  running.next_step = std::max(running.next_step, step.step + 1);
  running.elapsed = running.schedule.steps[step.step].at;
}

}  // namespace heliostat
