#include "control/controller/live/rollout.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/overloaded.h"
#include "control/controller/live/stage_order.h"
#include "control/controller/requests/request_checks.h"
#include "control/controller/state/stored_form.h"

namespace heliostat {
namespace {

// Planning pauses here, so that a log that has stalled is not buried under plans for traffic that has gone.
constexpr std::size_t kMostUncommitted = 256;
// No planner is started for a shorter wait between staged steps.
constexpr Duration kShortestPlanning = 1s;
// One for the collectors to be asked, one for the next reports, and two to spare.
constexpr int kPeriodsToExactRates = 4;
constexpr std::size_t kMostBlockedInStatus = 32;

}  // namespace

Rollout::Rollout(const Site& site, Time progress_at, const CommittedState& state, DemandTable& demand,
                 SwitchLinks& switches, Proposer& proposer, const PlannerMaker& planners, DateReader date)
    : site_(site),
      state_(state),
      demand_(demand),
      switches_(switches),
      proposer_(proposer),
      planners_(planners),
      planned_with_(state.fabric()),
      target_open_(state.intents().open_count() > 0),
      executor_({site, state, demand, switches}),
      player_({site, state, demand, switches}, executor_.gate(), proposer, progress_at, std::move(date)),
      staged_({site, state, demand, switches}) {}

Rollout::~Rollout() { stop_planner(); }

void Rollout::drop_misfits(Time now, Outbox& out) {
  Stage stage;
  for (const auto& [circuit, why] : misfits_in(site_, state_.wiring(), state_.locked())) {
    if (stage.changes.empty()) out.notes.push_back(fmt::format("circuits are removed, as {}", why));
    stage.changes.push_back({circuit.spine, circuit.src, kNoTor});
  }
  if (!stage.changes.empty()) propose(StageEntry{now, now, std::move(stage)});
}

void Rollout::carry_out_restore(Time now) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  if (!running || !state_.is_restore(running->request) || player_.has_steps_in_flight()) return;
  start_due_steps(now);
  if (!player_.has_steps_in_flight()) return;
  Stage stage = running->schedule.steps[0].stage;
  std::erase_if(stage.changes, [&](const Change& change) {
    return state_.wiring()[change.spine].dst_of(change.src) == change.dst;
  });
  if (!stage.changes.empty())
    propose(StageEntry{now, now, in_recorded_order(site_.fabric, std::move(stage))});
}

void Rollout::committed(Time now, const Entry& entry) {
  executor_.committed(now, entry);
  std::visit(Overloaded{
                 [&](const StageEntry& staged) {
                   count_committed();
                   if (following_) planner_->observe(seen::ForeignStage{now, staged.stage.changes});
                   staged.step ? player_.step_committed(now, staged.stage.changes, true)
                               : player_.stage_committed(now, staged.stage.changes);
                 },
                 [&](const TargetEntry& target) {
                   count_target_entry();
                   player_.step_committed(now, target.changes, false);
                 },
                 [&](const TargetReachedEntry&) { count_target_entry(); },
                 [&](const ScheduleEntry& apply) { take_schedule(now, apply); },
                 [&](const ReservationEntry& reserved) { held_for_jobs_ &= reserved.change.empty(); },
                 [&](const RestoreEntry& restore) {
                   follow_settings();
                   take_schedule(now, restore.wiring);
                 },
                 [&](const FabricEntry&) { follow_settings(); },
                 [](const auto&) {},
             },
             entry);
}

void Rollout::follow_settings() {
  if (planned_with_.planner != state_.fabric().planner) stop_planner();
}

void Rollout::take_schedule(Time now, const ScheduleEntry& entry) {
  target_open_ = false;
  player_.begin(now, entry);
  no_fibre_.reset();
  job_in_way_.reset();
}

RoomVerdict Rollout::room_verdict() const {
  if (!planner_) return {};
  Sparing found = planner_->progress().sparing;
  return found.orders_count == state_.facts().orders_count ? std::move(found.room) : RoomVerdict();
}

void Rollout::count_committed() {
  if (--uncommitted_ == 0) staged_.all_committed();
  if (orphans_ > 0) --orphans_;
}

void Rollout::count_target_entry() {
  count_committed();
  --target_entries_;
  if (entries_ahead_ > 0U) --*entries_ahead_;
}

// A stage would wait behind other entries in the log, for a time that no recording shows. So it is proposed
// when those have committed. It does not wait for later ones, or a dense schedule could hold it for ever.
bool Rollout::next_stage_waits() {
  if (!entries_ahead_) entries_ahead_ = target_entries_;
  return entries_ahead_ > 0U || proposer_.is_writing_notices();
}

// A step that went ahead of a waiting stage would delay its commit in the same way. So it lets the stage go
// first, which can take two commits, but not for so long that it would move the later steps.
Time Rollout::steps_yield_until(Time now) {
  if (!entries_ahead_ || following_) return kLongAgo;
  const Time due = player_.due(now);
  return due <= now ? due + site_.fabric.flight_time() - 1ms : kLongAgo;
}

Time Rollout::advance(Time now) {
  const CommittedFacts& facts = state_.facts();
  staged_.count_some();
  const bool by_script = scripted(now);
  choose_planner(now, by_script);
  restart_.advance(now);
  if (executor_.advance(now, restart_.spine(), staged_)) {
    // A pause, a pin, a drain or a cancel is done only once the moves before it have committed. Those of a
    // rollout by whole spines may wait for many periods, so they are thrown away with its planner.
    awaited_claims_ = executor_.claims().version;
    if (planned_with_.planner.by_whole_spines()) {
      stop_planner();
      return now;
    }
  }
  // A new leader's planner takes in the rows while the switches answer.
  if (!switches_.surveyed(now)) return switches_.survey_deadline();
  demand_.want_exact_rates(restart_.is_held() || !state_.room_waits().empty() || now < exact_from_);
  if (planner_ && !std::exchange(knows_switches_, true)) switches_.feed(now, planner_.get());
  if (!facts.halted.empty() || (!by_script && !planner_)) return kNever;
  const Time stage_first_until = steps_yield_until(now);
  const Time step_due = now < stage_first_until ? stage_first_until : start_due_steps(now);
  if (!planner_) return step_due;
  rests_.inform(now, *planner_, state_);
  // Stages that are ready together share their messages and their sync.
  Time next = plan(now);
  while (std::exchange(more_ready_, false)) next = plan(plan_from_);
  if (now < stage_first_until && !being_planned_) return std::min(next, now + 1us);
  return std::min(step_due, next);
}

// Whether a staged schedule has the wiring to itself. While it waits for a step, a planner with work to do
// runs.
bool Rollout::scripted(Time now) {
  const CommittedFacts& facts = state_.facts();
  if (!facts.schedule || !facts.schedule->schedule.staged) return false;
  const bool has_work =
      !facts.paused || !facts.drains.empty() || executor_.lock_waits() || restart_.is_held();
  if (player_.has_steps_in_flight() || !has_work) return true;
  // One that follows the steps would not serve the policy.
  const bool stays = planner_ && !following_ && !facts.paused;
  return player_.due(now) <= now + (stays ? 0s : kShortestPlanning);
}

// A planner starts from the committed wiring, so the stages of the one before it must have committed. One
// that follows a staged schedule hears of its steps as they commit, and so need not wait for those.
void Rollout::choose_planner(Time now, bool by_script) {
  const bool wanted = state_.facts().halted.empty() && (!by_script || state_.drain_awaits_planner() ||
                                                        executor_.lock_waits() || restart_.is_held());
  if (!wanted || following_ != by_script || for_real_tors_ != demand_.has_real_tors()) stop_planner();
  if (!wanted || planner_) return;
  if (by_script ? orphans_ > 0 || player_.due(now) > now + kShortestPlanning : uncommitted_ > 0) return;
  following_ = by_script;
  start_planner(now);
}

// Other circuits keep their fibres while planning is paused, as they do against a step that is not staged.
// Which circuits are the schedule's own is known only once its earlier steps have committed.
std::optional<Stage> Rollout::stage_of(Time now, const ScheduleStep& step) {
  if (no_fibre_ && now < fibres_counted_until_) return std::nullopt;
  // A large step takes milliseconds to judge, so one that is blocked is not judged in every turn.
  fibres_counted_until_ = player_.has_steps_in_flight() ? now : now + site_.fabric.control.stuck_after;
  const bool forced = executor_.force().of_schedule() && no_fibre_ && now >= no_fibre_->since + kBlockedAfter;
  std::expected<Stage, Change> stage =
      staged_.stage_of(step, !player_.has_steps_in_flight() && (!state_.facts().paused || forced));
  if (!stage) {
    no_fibre_ = {
        .change = stage.error(), .since = no_fibre_ ? no_fibre_->since : now, .wait = Wait::kNoFibre};
    return std::nullopt;
  }
  no_fibre_.reset();
  return *std::move(stage);
}

// The schedule was checked against the reservations, but a fault may have left a job no other place since.
bool Rollout::spares_jobs(Time now, const ScheduleStep& step) {
  std::optional<BlockedChange> clash = clash_with_jobs(state_, step);
  if (!job_in_way_) job_in_way_since_ = now;
  job_in_way_ = std::move(clash);
  return !job_in_way_;
}

bool Rollout::owes_jobs_circuits() const {
  const LeaderView view{site_, state_, demand_, switches_};
  std::vector<Change> owed;
  for (const Reservation& job : state_.reservations().standing()) {
    if (breaks_pause(state_, job)) return true;
    for (const Circuit& circuit : job.circuits) {
      if (!state_.wiring().has(circuit) && view.can_light(circuit) &&
          !state_.facts().drains.covering(site_.cabling, circuit))
        owed.push_back({circuit.spine, circuit.src, circuit.dst});
    }
  }
  return staged_.can_make_any(owed);
}

Time Rollout::start_due_steps(Time now) {
  const std::optional<RunningSchedule>& running = state_.facts().schedule;
  while (uncommitted_ < kMostUncommitted && held_during_ != state_.facts().revision && !held_for_jobs_) {
    std::optional<Stage> stage;
    const std::optional<std::uint64_t> due = player_.take_due(now, [&](const ScheduleStep& step) {
      if (!spares_jobs(now, step)) return false;
      if (!running || !running->schedule.staged) return true;
      stage = stage_of(now, step);
      return stage.has_value();
    });
    if (!due || !running) return player_.next();
    const ScheduleStep& step = running->schedule.steps[*due];
    const StepOf step_of{running->request, *due};
    if (stage) {
      if (!following_) stop_planner();  // The date may have reached the step since scripted() read it.
      propose(StageEntry{now, now, *std::move(stage), step_of});
    } else {
      propose(TargetEntry{step_of, step.stage.changes, true});
      target_open_ = true;
    }
  }
  return kNever;
}

Time Rollout::plan(Time now) {
  if (now < plan_from_) return plan_from_;
  if (uncommitted_ >= kMostUncommitted) return kNever;
  Time next = kNever;
  if (!being_planned_) {
    Plan plan = planner_->plan(now);
    next = plan.next;
    behind_ = next <= now;
    more_ready_ = plan.more_ready;
    if (!plan.unneeded.empty()) unneeded_[plan.began] = std::move(plan.unneeded);
    if (!plan.stage.changes.empty())
      being_planned_ = {.planned_at = plan.began,
                        .stage = in_recorded_order(site_.fabric, std::move(plan.stage))};
    const Duration cost = site_.fabric.rehearsal.planning_step * static_cast<std::int64_t>(plan.work);
    if (cost > 0s) planner_->plan_took(cost);
    overload_.note(now, plan.overloaded);
    if (cost >= 1us && (being_planned_ || next <= now)) {
      plan_from_ = now + std::chrono::floor<std::chrono::microseconds>(cost);
      return plan_from_;
    }
  }
  if (being_planned_ && following_) {
    std::optional<Stage> beside = staged_.beside_steps(being_planned_->stage, !player_.has_steps_in_flight());
    if (!beside) return kNever;
    being_planned_->stage = *std::move(beside);
    if (being_planned_->stage.changes.empty()) {
      being_planned_.reset();
      entries_ahead_.reset();
      next = plan_from_ = now;
    }
  }
  if (being_planned_) {
    if (next_stage_waits()) return kNever;
    entries_ahead_.reset();
    being_planned_->proposed_at = now;
    // At least a microsecond, so that no two stages of a recorded schedule share a time.
    next = plan_from_ =
        std::max(being_planned_->planned_at + (behind_ ? 0s : site_.fabric.control.batch), now + 1us);
    propose(*std::exchange(being_planned_, std::nullopt));
  }
  if (awaited_claims_ && planner_->progress().carried.version >= awaited_claims_) {
    awaited_claims_.reset();
    orphans_ = uncommitted_;
  }
  if (target_open_ && !player_.has_steps_in_flight() && executor_.has_carried_all_steps()) {
    target_open_ = false;
    propose(TargetReachedEntry{});
  }
  return next;
}

// Stages commit in order, so those that were planned before this one never will.
std::vector<Circuit> Rollout::take_unneeded(Time planned_at) {
  unneeded_.erase(unneeded_.begin(), unneeded_.lower_bound(planned_at));
  auto listed = unneeded_.extract(planned_at);
  return listed ? std::move(listed.mapped()) : std::vector<Circuit>();
}

void Rollout::propose(const Entry& entry) {
  ++uncommitted_;
  if (const auto* staged = std::get_if<StageEntry>(&entry)) {
    if (!staged->step) player_.stage_proposed(staged->proposed_at, target_open_);
    staged_.proposed(staged->stage);
  } else {
    ++target_entries_;
  }
  proposer_.propose(entry);
}

void Rollout::start_planner(Time now) {
  planned_with_.planner = state_.fabric().planner;
  for_real_tors_ = demand_.has_real_tors();
  // Each real ToR chooses for itself whether it relays, so the planner must not count on any.
  if (for_real_tors_) planned_with_.data_plane.relay_over_circuits = false;
  planner_ = planners_(planned_with_, state_.wiring(), now);
  planner_->observe(seen::TrialsPossible{!for_real_tors_});
  knows_switches_ = false;
  demand_.feed(now, planner_.get());
  executor_.attach(planner_.get(), following_);
  target_open_ = state_.intents().open_count() > 0;
}

void Rollout::stop_planner() {
  if (planner_) orphans_ = uncommitted_;
  switches_.feed(kLongAgo, nullptr);
  demand_.feed(kLongAgo, nullptr);
  executor_.attach(nullptr);
  planner_.reset();
  being_planned_.reset();
  overload_ = {};
  following_ = false;
  awaited_claims_.reset();
  entries_ahead_.reset();
}

bool Rollout::can_explain(Time now, TorId src, TorId dst) {
  return !planner_ || following_ || planner_->can_explain(now, src, dst);
}

void Rollout::explain(Time now, TorId src, TorId dst, OperatorReply& reply) const {
  PairFacts& facts = reply.pair.emplace();
  if (planner_ && !following_) {
    const Explanation found = planner_->explain(now, src, dst);
    reply.text = found.text + demand_.forecasts().forecaster().explain(src, dst);
    for (const TorId tor : {src, dst}) {
      if (state_.facts().drains.has({.tor = tor}))
        reply.text += fmt::format(" ToR {} is drained or absent, so it is given no circuits.", tor);
    }
    facts = {.demand = found.demand, .threshold = found.threshold};
    if (found.demand) facts.circuits_wanted = found.circuits_wanted;
    // To the planner, a reserved circuit is pinned too.
    for (const auto [spine, lit, locked] : found.circuits) {
      const bool reserved = locked && !state_.is_pinned({spine, src, dst}) &&
                            state_.reservations().holder_of({spine, src, dst}) != nullptr;
      facts.circuits.push_back({spine, lit, locked && !reserved});
      const std::string circuit = fmt::format(" circuit on spine {} ", spine);
      if (reserved) boost::replace_first(reply.text, "pinned" + circuit, "reserved" + circuit);
    }
    return;
  }
  reply.text = state_.facts().schedule ? "A staged schedule is setting the circuits."
                                       : "The leader has not begun to plan yet.";
  if (!state_.facts().halted.empty()) reply.text = "Planning is halted: " + state_.facts().halted + ".";
  for (const SpineId spine : state_.wiring().spines()) {
    if (state_.wiring().has({spine, src, dst})) facts.circuits.push_back({spine});
  }
}

bool Rollout::await_exact_rates(Time now) {
  const Duration span = kPeriodsToExactRates * site_.fabric.control.report_period;
  if (now > exact_from_ + span) exact_from_ = now + span;
  return now >= exact_from_;
}

Situation Rollout::situation() const {
  Situation now{
      .state = encode_outline(state_), .switches = switches_.as_planned_by(), .faults = demand_.faults()};
  now.settings = list_settings(site_.fabric);
  now.rows.reserve(site_.fabric.tors);
  for (const HostId host : site_.layout.all_hosts()) {
    now.progress.push_back(demand_.progress_of(host));
    if (demand_.stale(host)) now.stale_hosts.push_back(host);
    if (demand_.gone(host)) now.gone_hosts.push_back(host);
    if (demand_.lacks_collector(host)) now.without_collector.push_back(host);
    for (const TorId tor : site_.layout.tors_of(host)) {
      if (demand_.has_row(tor)) now.rows.add(demand_.row(tor));
      now.peaks.push_back(demand_.peaks().of(tor));
    }
  }
  return now;
}

BlockedChanges Rollout::blocked(Time now, std::size_t most) const {
  BlockedChanges blocked{most};
  executor_.list_blocked(now, false, blocked);
  if (const Stage* step = player_.blocked_step(now)) {
    for (const Change& change : step->changes) blocked.add(change, [&] { return player_.why_held(); });
  }
  if (no_fibre_ && now >= no_fibre_->since + kBlockedAfter)
    blocked.add(no_fibre_->change, [] { return std::string(reason_of(Wait::kNoFibre)); });
  if (job_in_way_ && now >= job_in_way_since_ + kBlockedAfter)
    blocked.add(job_in_way_->change, [&why = job_in_way_->why] { return why; });
  for (const Misfit& misfit : executor_.misfits())
    blocked.add({misfit.circuit.spine, misfit.circuit.src, misfit.circuit.dst}, [&] { return misfit.why; });
  return blocked;
}

void Rollout::describe(Time now, ControllerStatus& status) const {
  BlockedChanges found = blocked(now, kMostBlockedInStatus);
  status.overloaded = overload_.lasts(now);
  status.changes_blocked = found.count;
  status.blocked = std::move(found.listed);
  status.target_changes_left = executor_.left();
  status.schedule_waits = executor_.why_withheld();
  if (status.schedule_waits.empty()) status.schedule_waits = player_.why_held();
  if (status.schedule_waits.empty() && state_.schedule_runs() && !status.blocked.empty())
    status.schedule_waits = "a change is blocked: " + status.blocked.front().why;
}

}  // namespace heliostat
