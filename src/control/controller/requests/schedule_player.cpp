#include "control/controller/requests/schedule_player.h"

#include <algorithm>

namespace heliostat {
namespace {

// A replica that restarts and then leads has lost at most twice this much of the schedule's time.
constexpr Duration kProgressPeriod = 500ms;

}  // namespace

SchedulePlayer::SchedulePlayer(const LeaderView& view, RemovalGate& gate, Proposer& proposer, Time heard_at,
                               DateReader date)
    : state_(view.state),
      proposer_(proposer),
      date_(std::move(date)),
      tolerance_(view.site.fabric.flight_time()),
      logged_at_(heard_at),
      deliveries_(view),
      gate_(gate) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  if (!running) return;
  start_ = heard_at - running->elapsed;
  next_step_ = running->next_step;
  // Later progress would show that the leader outlived the step.
  inherited_ = next_step_ > 0 && running->elapsed == running->schedule.steps[next_step_ - 1].at;
}

void SchedulePlayer::begin(Time now, const ScheduleEntry& entry) {
  start_ = entry.start;
  logged_at_ = entry.proposed_at;
  note_commit_time(now - entry.proposed_at);
  next_step_ = 0;
  due_since_ = kNever;
  interrupted_ = held_ = inherited_ = false;
  std::ranges::fill(stages_, std::nullopt);
  waits_for_.reset();
  deliveries_.clear();
}

// A step starts without waiting for those just before it. So any of those may have yet to reach its switch,
// and a change of any step may still be blocked.
void SchedulePlayer::inherit_deliveries(Time now, const StepList& steps) {
  const ControlSettings& control = state_.fabric().control;
  const Duration last = steps[next_step_ - 1].at;
  std::vector<Change> changes;
  Duration first = last;
  for (const auto& [change, step, progress] : state_.intents().open()) {
    if (step >= next_step_ || !state_.intents().waits(change.spine, change.src)) continue;
    changes.push_back(change);
    first = std::min(first, steps[step].at);
  }
  deliveries_.add(now, first, changes, StepDeliveries::Kind::kInherited);
  changes.clear();
  const Duration recent = last - control.heartbeat() - control.stuck_after - tolerance_;
  for (std::uint64_t step = next_step_; step > 0 && steps[step - 1].at >= recent; --step)
    std::ranges::copy(steps[step - 1].stage.changes, std::back_inserter(changes));
  deliveries_.add(now, last, changes, StepDeliveries::Kind::kInherited);
}

void SchedulePlayer::follow_deliveries(Time now) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  if (std::exchange(inherited_, false) && running) inherit_deliveries(now, running->schedule.steps);
  if (const std::optional<Duration> late = deliveries_.settle(now, gate_.is_forced()))
    start_ = std::max(start_, now - *late);
}

void SchedulePlayer::step_committed(Time now, std::span<const Change> changes, bool staged) {
  const Proposed step = in_flight_.front();
  in_flight_.pop_front();
  take_effect(now, step, changes, staged ? StepDeliveries::Kind::kStage : StepDeliveries::Kind::kTarget);
  note_commit_time(now - step.when);
}

void SchedulePlayer::stage_proposed(Time now, bool for_steps) {
  stages_.push_back(for_steps && next_step_ > 0 ? std::optional(Proposed{now, now - start_}) : std::nullopt);
}

void SchedulePlayer::stage_committed(Time now, std::span<const Change> changes) {
  const std::optional<Proposed> stage = stages_.front();
  stages_.pop_front();
  if (stage) take_effect(now, *stage, changes, StepDeliveries::Kind::kStage);
}

// A step takes effect when it and its stages have committed and reached the switches. Either may be slow.
void SchedulePlayer::take_effect(Time now, const Proposed& entry, std::span<const Change> changes,
                                 StepDeliveries::Kind kind) {
  if (state_.facts().schedule) deliveries_.add(now, entry.at, changes, kind);
  if (overdue(now, entry)) start_ = std::max(start_, now - usual_commit_.value_or(0s) - entry.at);
}

bool SchedulePlayer::is_stalled(Time now) const {
  const auto is_overdue = [&](const std::optional<Proposed>& stage) { return stage && overdue(now, *stage); };
  return (has_steps_in_flight() && overdue(now, in_flight_.front())) ||
         std::ranges::any_of(stages_, is_overdue);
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
  if (next_step_ == 0 && running->start_date) start_ = now + (*running->start_date - date_(now));
  return start_ + running->schedule.steps[next_step_].at;
}

std::optional<std::uint64_t> SchedulePlayer::take_due(Time now,
                                                      const std::function<bool(const ScheduleStep&)>& fits) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  next_ = kNever;
  unanswered_.reset();
  if (!running) return std::nullopt;
  follow_deliveries(now);
  const Time due_at = due(now);
  if (due_at == kNever || is_stalled(now)) return std::nullopt;
  const ScheduleStep& step = running->schedule.steps[next_step_];
  if (now < due_at) {
    waits_for_.reset();
    due_since_ = kNever;
    next_ = log_progress_until(now, due_at);
    return std::nullopt;
  }
  due_since_ = std::min(due_since_, now);
  unanswered_ = deliveries_.overdue(now);
  // A staged schedule is a recording, whose steps overlapped as they do.
  if (held_ || (!running->schedule.staged && gate_.weigh(step.stage))) {
    held_ = !may_remove(now, step.stage);
    if (held_) return std::nullopt;
  }
  if (unanswered_ || !fits(step)) return std::nullopt;
  if (std::exchange(interrupted_, false) || now > due_at + tolerance_) start_ = now - step.at;
  logged_at_ = now;
  in_flight_.push_back({now, step.at});
  if (!running->schedule.staged) gate_.step_proposed(step.stage);
  due_since_ = kNever;
  return next_step_++;
}

bool SchedulePlayer::may_remove(Time now, const Stage& step) {
  // A step that has yet to commit may darken a circuit that is lit now.
  if (gate_.has_recent() && has_steps_in_flight()) return false;
  waits_for_ = gate_.judge_step(now, step);
  interrupted_ |= waits_for_.has_value();
  return !waits_for_;
}

// Never shortly before a step, whose commit would wait behind the entry's sync.
Time SchedulePlayer::log_progress_until(Time now, Time due_at) {
  const auto has_room = [&](Time at) { return at + kProgressPeriod <= due_at; };
  if (now >= logged_at_ + kProgressPeriod && has_room(now) && deliveries_.empty())
    log_progress(now, now - start_);
  const Time next = logged_at_ + kProgressPeriod;
  return next > now && has_room(next) ? next : due_at;
}

void SchedulePlayer::log_progress(Time now, Duration elapsed) {
  logged_at_ = now;
  proposer_.propose(ProgressEntry{state_.facts().schedule->request, elapsed});
}

std::string SchedulePlayer::why_held() const {
  if (waits_for_) {
    return fmt::format("step {} removes circuits, and waits until {}", next_step_ + 1,
                       gate_.awaited_of(*waits_for_));
  }
  if (!unanswered_) return "";
  return fmt::format("step {} waits until spine {} has taken the steps before it", next_step_ + 1,
                     *unanswered_);
}

const Stage* SchedulePlayer::blocked_step(Time now) const {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  if (!running || next_step_ >= running->schedule.steps.size() || !(waits_for_ || unanswered_))
    return nullptr;
  return due_since_ <= now - kBlockedAfter ? &running->schedule.steps[next_step_].stage : nullptr;
}

}  // namespace heliostat
