#pragma once

#include <map>
#include <set>

#include "control/controller/live/demand_table.h"
#include "control/controller/live/overload_watch.h"
#include "control/controller/live/rest_keeper.h"
#include "control/controller/live/restart_hold.h"
#include "control/controller/requests/executor.h"
#include "control/controller/requests/schedule_player.h"
#include "control/controller/requests/staged_steps.h"

namespace heliostat {

// Decides what one leader proposes as stages: it runs the planner, and starts a schedule's steps on time.
// The planner runs ahead of the log, on the assumption that its stages commit. If they do not, the leader
// has been replaced, and this object goes with it.
class Rollout {
 public:
  // `progress_at` is as for SchedulePlayer. The references outlive this.
  Rollout(const Site& site, Time progress_at, const CommittedState& state, DemandTable& demand,
          SwitchLinks& switches, Proposer& proposer, const PlannerMaker& planners, DateReader date = {});
  Rollout(const Rollout&) = delete;
  Rollout& operator=(const Rollout&) = delete;
  ~Rollout();

  // Call first. Removes the circuits that the log has from other equipment, and that this cannot carry. That
  // commits before any switch that has been restarted for this equipment is admitted, so none is told of
  // them.
  void drop_misfits(Time now, Outbox& out);
  // Call just before the end of a halt is proposed. The switches are about to be rewired to the log, so a
  // restore that has waited is carried out first. Planning could otherwise take its ports, and keep them.
  void carry_out_restore(Time now);
  // Call right after the state has applied an entry of this term.
  void committed(Time now, const Entry& entry);
  // Plan::unneeded, once, for a stage that has committed.
  std::vector<Circuit> take_unneeded(Time planned_at);
  Time advance(Time now);
  // Call after advance(). Returns when to call both again.
  Time send_rests(Time now, Outbox& out) {
    return rests_.send(now, planner_ ? planner_->progress().rests : nullptr, out);
  }
  void end_rests(Outbox& out) { rests_.end(out); }
  [[nodiscard]] bool is_trying() const { return rests_.watches(); }
  // Whether a removal is being tried, or one that waits may be at any moment.
  [[nodiscard]] bool may_try() const {
    return rests_.watches() || !state_.room_waits().empty() ||
           (planner_ && !planner_->progress().held->empty());
  }
  // Starts no step until the state has left this revision. So none follows the entry that replaces its
  // schedule into the log.
  void hold_steps_during(std::uint64_t revision) { held_during_ = revision; }
  // Likewise until the next change of the reservations has committed, which takes ports that steps need.
  void hold_steps_for_jobs() { held_for_jobs_ = true; }
  [[nodiscard]] bool has_steps_in_flight() const { return player_.has_steps_in_flight(); }
  void set_cut_off(Time now, bool cut_off) { player_.set_cut_off(now, cut_off); }  // See StepDeliveries.

  // As RestartHold's.
  std::string spare_switch(Time now, NodeId client, SpineId spine) {
    return restart_.ask(now, client, spine, planner_.get(), executor_.claims());
  }
  void client_left(NodeId client) { restart_.client_left(client); }

  // What the planner has found of the state's room_waits(), if anything.
  [[nodiscard]] RoomVerdict room_verdict() const;

  // Collectors keep small changes of rate back. This asks for them, and returns whether they have had time to
  // come.
  bool await_exact_rates(Time now);
  [[nodiscard]] Situation situation() const;

  // As the planner's. explain() also needs the forecaster to be reserved.
  bool can_explain(Time now, TorId src, TorId dst);
  void explain(Time now, TorId src, TorId dst, OperatorReply& reply) const;
  // Sets the fields about the changes that schedules and pins have left.
  void describe(Time now, ControllerStatus& status) const;
  // Those changes that are blocked, with the reasons of the first so many.
  [[nodiscard]] BlockedChanges blocked(Time now, std::size_t most) const;
  [[nodiscard]] Executor& executor() { return executor_; }
  [[nodiscard]] const Executor& executor() const { return executor_; }
  // Whether the planner has a stage or other work in hand.
  [[nodiscard]] bool busy() const { return planner_ && (being_planned_ || behind_); }
  // Whether stages from before a pause or a pin, or of a planner that has been stopped, may still commit.
  [[nodiscard]] bool winding_down() const {
    return executor_.is_outdated() || awaited_claims_ || orphans_ > 0;
  }
  // Whether a circuit that a job was granted has yet to be built, and can be. Others may still go for it.
  // So they may for a planned move that a pause has yet to call off.
  [[nodiscard]] bool owes_jobs_circuits() const;

 private:
  void count_committed();
  void count_target_entry();
  bool next_stage_waits();
  Time steps_yield_until(Time now);
  void follow_settings();
  void take_schedule(Time now, const ScheduleEntry& entry);
  bool scripted(Time now);
  void choose_planner(Time now, bool by_script);
  std::optional<Stage> stage_of(Time now, const ScheduleStep& step);
  bool spares_jobs(Time now, const ScheduleStep& step);
  Time start_due_steps(Time now);
  Time plan(Time now);
  void propose(const Entry& entry);
  void start_planner(Time now);
  void stop_planner();

  const Site& site_;
  const CommittedState& state_;
  DemandTable& demand_;
  SwitchLinks& switches_;
  Proposer& proposer_;
  const PlannerMaker& planners_;
  Fabric planned_with_;         // Changes only while there is no planner.
  bool for_real_tors_ = false;  // Likewise.
  std::unique_ptr<Planner> planner_;
  bool following_ = false;  // A staged schedule sets the wiring, and the planner only serves drains and pins.
  std::optional<StageEntry> being_planned_;        // In virtual time, until its cost has passed.
  std::map<Time, std::vector<Circuit>> unneeded_;  // By when their stages were planned.
  bool behind_ = false;  // The last plan left work in hand, so the next does not wait for a batch.
  bool more_ready_ = false;
  bool knows_switches_ = false;  // The planner does.
  Time plan_from_ = kLongAgo;
  Time exact_from_ = kLongAgo;  // The rates in the rows are exact from then, for a few report periods.
  std::size_t uncommitted_ = 0;
  std::size_t orphans_ = 0;  // The first of those, for which winding_down() waits.
  // The planner has yet to return some more of them, until it has planned by this version of the claims.
  std::optional<std::uint64_t> awaited_claims_;
  bool target_open_;  // A step has been proposed, and no entry yet that says that its intents were reached.
  std::size_t target_entries_ = 0;            // Of both kinds, that have not committed.
  std::optional<std::size_t> entries_ahead_;  // Those of them that were there when the next stage was ready.
  std::optional<HeldChange> no_fibre_;        // What holds up the staged step that is due.
  Time fibres_counted_until_ = kLongAgo;
  std::optional<BlockedChange> job_in_way_;  // Of the step that is due.
  Time job_in_way_since_;
  std::optional<std::uint64_t> held_during_;
  bool held_for_jobs_ = false;
  Executor executor_;
  SchedulePlayer player_;
  StagedSteps staged_;
  RestartHold restart_;
  RestKeeper rests_{site_.fabric, demand_, switches_};
  OverloadWatch overload_;
};

}  // namespace heliostat
