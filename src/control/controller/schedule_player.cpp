#include "control/controller/schedule_player.h"

#include <algorithm>

namespace heliostat {
namespace {

// A replica that restarts and then leads has lost at most twice this much of the schedule's time.
constexpr Duration kProgressPeriod = 500ms;

}  // namespace

SchedulePlayer::SchedulePlayer(const Fabric& fabric, const CommittedState& state, const SwitchLinks& switches,
                               Proposer& proposer, Time heard_at, DateReader date)
    : state_(state),
      proposer_(proposer),
      date_(std::move(date)),
      tolerance_(fabric.flight_time()),
      logged_at_(heard_at),
      made_(state, switches) {
  const std::optional<RunningSchedule>& running = state.facts().schedule;
  if (!running) return;
  start_ = heard_at - running->elapsed;
  next_step_ = running->next_step;
  unlit_from_ = running->unlit_from;
  if (running->schedule.staged) return;
  for (std::uint64_t step = unlit_from_; step < next_step_; ++step)
    made_.add(running->schedule.steps[step].stage);
}

void SchedulePlayer::begin(Time now, const ScheduleEntry& entry) {
  start_ = entry.start;
  logged_at_ = entry.proposed_at;
  note_commit_time(now - entry.proposed_at);
  next_step_ = unlit_from_ = 0;
  interrupted_ = held_ = false;
  waits_for_.reset();
  made_.clear();
}

// A step takes effect when it commits, so a slow commit makes it late too.
void SchedulePlayer::step_committed(Time now) {
  const Proposed step = in_flight_.front();
  in_flight_.pop_front();
  if (overdue(now, step)) start_ = std::max(start_, now - usual_commit_.value_or(0s) - step.at);
  note_commit_time(now - step.when);
}

// A stall never passes for usual.
void SchedulePlayer::note_commit_time(Duration took) {
  usual_commit_ = std::min(took, usual_commit_.value_or(state_.fabric().control.stuck_after));
}

// An entry may have to wait for the sync of the one before it.
bool SchedulePlayer::overdue(Time now, const Proposed& step) const {
  return now > step.when + 2 * usual_commit_.value_or(0s) + tolerance_;
}

Time SchedulePlayer::due(Time now) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  if (!running || next_step_ >= running->schedule.steps.size()) return kNever;
  if (next_step_ == 0 && running->start_date) start_ = now + (*running->start_date - (date_ ? date_() : now));
  return start_ + running->schedule.steps[next_step_].at;
}

std::optional<std::uint64_t> SchedulePlayer::take_due(Time now, bool target_open) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  next_ = kNever;
  const Time due_at = due(now);
  if (!running || due_at == kNever || (has_steps_in_flight() && overdue(now, in_flight_.front())))
    return std::nullopt;
  const ScheduleStep& step = running->schedule.steps[next_step_];
  if (now < due_at) {
    next_ = log_progress_until(now, due_at);
    return std::nullopt;
  }
  // A staged schedule is a recording, whose steps overlapped as they do.
  if (held_ || (!running->schedule.staged && made_.weigh(step.stage))) {
    held_ = !may_remove(now, step.at, target_open);
    if (held_) return std::nullopt;
  }
  if (std::exchange(interrupted_, false) || now > due_at + tolerance_) start_ = now - step.at;
  logged_at_ = now;
  in_flight_.push_back({now, step.at});
  if (!running->schedule.staged) made_.add(step.stage);
  return next_step_++;
}

bool SchedulePlayer::may_remove(Time now, Duration step_at, bool target_open) {
  // A step that has yet to commit may darken a circuit that is lit now.
  if (!made_.empty() && has_steps_in_flight()) return false;
  const MadeCircuits::Verdict verdict = made_.judge(now, target_open);
  waits_for_ = verdict.waits_for;
  interrupted_ |= waits_for_.has_value();
  if (verdict.all_settled) {
    made_.clear();
    if (std::exchange(unlit_from_, next_step_) != next_step_) log_progress(now, step_at);
  }
  return !waits_for_;
}

// Never shortly before a step, whose commit would wait behind the entry's sync.
Time SchedulePlayer::log_progress_until(Time now, Time due_at) {
  const auto has_room = [&](Time at) { return at + kProgressPeriod <= due_at; };
  if (now >= logged_at_ + kProgressPeriod && has_room(now)) log_progress(now, now - start_);
  const Time next = logged_at_ + kProgressPeriod;
  return next > now && has_room(next) ? next : due_at;
}

void SchedulePlayer::log_progress(Time now, Duration elapsed) {
  logged_at_ = now;
  proposer_.propose(ProgressEntry{state_.facts().schedule->request, elapsed, unlit_from_});
}

std::string SchedulePlayer::why_held() const {
  if (!waits_for_) return "";
  return fmt::format(
      "step {} removes circuits, and waits until spine {} has lit those of the steps before it",
      next_step_ + 1, waits_for_->spine);
}

}  // namespace heliostat
