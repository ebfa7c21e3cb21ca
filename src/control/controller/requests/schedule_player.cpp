#include "control/controller/requests/schedule_player.h"

#include <algorithm>

namespace heliostat {
namespace {

// A replica that restarts and then leads has lost at most twice this much of the schedule's time.
constexpr Duration kProgressPeriod = 500ms;
constexpr std::size_t kChangesRecalledInATurn = 1 << 16;

}  // namespace

SchedulePlayer::SchedulePlayer(const Fabric& fabric, const CommittedState& state, const SwitchLinks& switches,
                               Proposer& proposer, Time heard_at, DateReader date)
    : state_(state),
      proposer_(proposer),
      date_(std::move(date)),
      tolerance_(fabric.flight_time()),
      logged_at_(heard_at),
      deliveries_(state, switches),
      guard_(state, switches),
      made_(state, switches) {
  const std::optional<RunningSchedule>& running = state.facts().schedule;
  if (!running) return;
  start_ = heard_at - running->elapsed;
  next_step_ = running->next_step;
  unlit_from_ = running->unlit_from;
  // Later progress would show that the leader outlived the step.
  inherited_ = next_step_ > 0 && running->elapsed == running->schedule.steps[next_step_ - 1].at;
}

void SchedulePlayer::begin(Time now, const ScheduleEntry& entry) {
  start_ = entry.start;
  logged_at_ = entry.proposed_at;
  note_commit_time(now - entry.proposed_at);
  next_step_ = unlit_from_ = recalled_ = 0;
  interrupted_ = held_ = inherited_ = false;
  std::ranges::fill(stages_, std::nullopt);
  waits_for_.reset();
  deliveries_.clear();
  made_.clear();
}

// A new leader learns what the steps so far have connected. Returns whether it has.
bool SchedulePlayer::recall_steps() {
  if (!state_.facts().schedule) return true;
  const StoredSchedule& schedule = state_.facts().schedule->schedule;
  if (schedule.staged) return true;
  for (std::size_t work = 0; recalled_ < next_step_ && work < kChangesRecalledInATurn; ++recalled_) {
    const Stage& step = schedule.steps[recalled_].stage;
    made_.add(step);
    if (recalled_ < unlit_from_) made_.age();
    work += 1 + step.changes.size();
  }
  return recalled_ == next_step_;
}

void SchedulePlayer::follow_deliveries(Time now) {
  if (std::exchange(inherited_, false) && state_.facts().schedule) {
    const ScheduleStep& last = state_.facts().schedule->schedule.steps[next_step_ - 1];
    deliveries_.add(now, last.at, last.stage.changes, StepDeliveries::Kind::kInherited);
  }
  if (const std::optional<Duration> late = deliveries_.settle(now)) start_ = std::max(start_, now - *late);
}

void SchedulePlayer::step_committed(Time now, std::span<const Change> changes, bool staged) {
  const Proposed step = in_flight_.front();
  in_flight_.pop_front();
  if (!staged) guard_.joined_target(now, changes);
  take_effect(now, step, changes, staged ? StepDeliveries::Kind::kStage : StepDeliveries::Kind::kTarget);
  note_commit_time(now - step.when);
}

void SchedulePlayer::stage_proposed(Time now, bool for_steps) {
  stages_.push_back(for_steps && next_step_ > 0 ? std::optional(Proposed{now, now - start_}) : std::nullopt);
}

void SchedulePlayer::stage_committed(Time now, std::span<const Change> changes) {
  const std::optional<Proposed> stage = stages_.front();
  stages_.pop_front();
  deliveries_.staged(changes);
  guard_.staged(changes);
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

std::optional<std::uint64_t> SchedulePlayer::take_due(Time now, bool target_open) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  next_ = kNever;
  unanswered_.reset();
  if (!running) return std::nullopt;
  follow_deliveries(now);
  const Time due_at = due(now);
  if (due_at == kNever || is_stalled(now)) return std::nullopt;
  if (!recall_steps()) {
    next_ = now;
    return std::nullopt;
  }
  const ScheduleStep& step = running->schedule.steps[next_step_];
  if (now < due_at) {
    waits_for_.reset();
    next_ = log_progress_until(now, due_at);
    return std::nullopt;
  }
  unanswered_ = deliveries_.overdue(now);
  // A staged schedule is a recording, whose steps overlapped as they do.
  if (held_ || (!running->schedule.staged && made_.weigh(step.stage))) {
    held_ = !may_remove(now, step.at, target_open);
    if (held_) return std::nullopt;
  }
  if (unanswered_) return std::nullopt;
  if (std::exchange(interrupted_, false) || now > due_at + tolerance_) start_ = now - step.at;
  logged_at_ = now;
  in_flight_.push_back({now, step.at});
  if (!running->schedule.staged) made_.add(step.stage);
  recalled_ = next_step_ + 1;
  return next_step_++;
}

bool SchedulePlayer::may_remove(Time now, Duration step_at, bool target_open) {
  // A step that has yet to commit may darken a circuit that is lit now.
  if (made_.has_recent() && has_steps_in_flight()) return false;
  const MadeCircuits::Verdict verdict = made_.judge(now, target_open);
  waits_for_ = verdict.waits_for;
  interrupted_ |= waits_for_.has_value();
  if (verdict.all_settled && !unanswered_) {
    made_.age();
    if (std::exchange(unlit_from_, next_step_) != next_step_) log_progress(now, step_at);
  }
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
  proposer_.propose(ProgressEntry{state_.facts().schedule->request, elapsed, unlit_from_});
}

std::string SchedulePlayer::why_held() const {
  const std::optional<Circuit>& withholds_for = guard_.waits_for();
  if (const std::optional<Circuit> dark = withholds_for ? withholds_for : waits_for_) {
    return fmt::format("{} removes circuits, and waits until spine {} has lit those of the steps before it",
                       withholds_for ? "a step that has begun" : fmt::format("step {}", next_step_ + 1),
                       dark->spine);
  }
  if (!unanswered_) return "";
  return fmt::format("step {} waits until spine {} has taken the steps before it", next_step_ + 1,
                     *unanswered_);
}

}  // namespace heliostat
