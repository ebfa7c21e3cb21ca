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
      switches_(switches),
      proposer_(proposer),
      date_(std::move(date)),
      tolerance_(fabric.flight_time()),
      logged_at_(heard_at) {
  const std::optional<RunningSchedule>& running = state.facts().schedule;
  if (!running) return;
  start_ = heard_at - running->elapsed;
  next_step_ = running->next_step;
  unlit_from_ = running->unlit_from;
  for (std::uint64_t step = unlit_from_; step < next_step_; ++step)
    await_circuits_of(running->schedule.steps[step]);
}

void SchedulePlayer::begin(Time now, const ScheduleEntry& entry) {
  start_ = entry.start;
  logged_at_ = entry.proposed_at;
  note_commit_time(now - entry.proposed_at);
  next_step_ = unlit_from_ = 0;
  interrupted_ = held_ = false;
  uncommitted_.clear();
  lighting_.clear();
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
  note_committed_circuits(target_open);
  const ScheduleStep& step = running->schedule.steps[next_step_];
  if (now < due_at) {
    next_ = log_progress_until(now, due_at);
    return std::nullopt;
  }
  // A staged schedule is a recording, whose steps overlapped as they do.
  if (held_ || (!running->schedule.staged && removes_circuits(step))) {
    if (!held_) note_spines_left_by(step);
    std::erase_if(lighting_, [&](const auto& entry) {
      return leaving_.contains(entry.first) && switches_.down(now, entry.first);
    });
    held_ = unlit_spine().has_value();
    interrupted_ |= held_;
    if (held_) return std::nullopt;
    lighting_.clear();
    if (std::exchange(unlit_from_, next_step_) != next_step_) log_progress(now, step.at);
  }
  if (std::exchange(interrupted_, false) || now > due_at + tolerance_) start_ = now - step.at;
  logged_at_ = now;
  in_flight_.push_back({now, step.at});
  await_circuits_of(step);
  return next_step_++;
}

void SchedulePlayer::await_circuits_of(const ScheduleStep& step) {
  if (state_.facts().schedule->schedule.staged) return;
  for (const auto& [spine, src, dst] : step.stage.changes) {
    if (dst != kNoTor) uncommitted_.push_back({spine, src, dst});
  }
}

// Once the target is reached, a circuit that the wiring lacks has been replaced since.
void SchedulePlayer::note_committed_circuits(bool target_open) {
  for (; !uncommitted_.empty(); uncommitted_.pop_back()) {
    const Circuit& circuit = uncommitted_.back();
    if (state_.wiring().has(circuit)) {
      lighting_[circuit.spine] = state_.spine(circuit.spine).last.epoch;
    } else if (target_open) {
      return;
    }
  }
}

bool SchedulePlayer::removes_circuits(const ScheduleStep& step) const {
  return std::ranges::any_of(step.stage.changes, [&](const Change& change) {
    const Matching& matching = state_.wiring()[change.spine];
    const TorId held = matching.dst_of(change.src);
    if (change.dst == kNoTor) return held != kNoTor;
    return held != change.dst && (held != kNoTor || matching.src_of(change.dst) != kNoTor);
  });
}

void SchedulePlayer::note_spines_left_by(const ScheduleStep& step) {
  leaving_.clear();
  for (const Change& change : step.stage.changes) {
    if (change.dst == kNoTor) leaving_.insert(change.spine);
  }
}

std::optional<SpineId> SchedulePlayer::unlit_spine() const {
  if (!uncommitted_.empty()) return uncommitted_.back().spine;
  for (const auto& [spine, epoch] : lighting_) {
    if (!switches_.holds(spine, epoch)) return spine;
  }
  return std::nullopt;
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
  const std::optional<SpineId> spine = held_ ? unlit_spine() : std::nullopt;
  if (!spine) return "";
  return fmt::format(
      "step {} removes circuits, and waits until spine {} has lit those of the steps before it",
      next_step_ + 1, *spine);
}

}  // namespace heliostat
