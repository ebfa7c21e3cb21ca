#pragma once

#include "control/controller/requests/coming_steps.h"
#include "control/controller/requests/removal_gate.h"
#include "control/controller/requests/staged_steps.h"

namespace heliostat {

// What the clients who gave --force are waiting for.
struct Forced {
  bool schedule = false;  // The last one.
  std::vector<Circuit> pins;
  DrainSet drains;

  friend bool operator==(const Forced&, const Forced&) = default;
};

// Counts every change, and lists the first ones.
struct BlockedChanges {
  std::size_t most = 0;
  std::size_t count = 0;
  std::vector<BlockedChange> listed;

  void add(const Change& change, const auto& why) {
    if (count++ < most) listed.push_back({change, why()});
  }
};

// Carries out the committed intents for one leader.
//
// An intent passes two gates on its way into a stage. At the first, RemovalGate says whether the circuits
// that it counts on are lit, and no job may hold one of its ports. At the second, the planner says whether
// the traffic that it displaces has another way. The planner is offered only intents that have committed and
// that the first gate passes, and is made to forget any that stop doing so. It thus holds nothing that the
// table lacks, and a new one can take over at any moment.
class Executor {
 public:
  // The arguments outlive this.
  Executor(const CommittedState& state, const SwitchLinks& switches);

  // Null detaches the planner. It must have been given the pins.
  void attach(Planner* planner);
  // Call these three right after the state has applied the entry. The first and the last return whether the
  // planner may have drafted something that is no longer wanted.
  bool schedule_began();
  void step_committed(Time now, const TargetEntry& step);
  bool unpinned(std::span<const Circuit> pins);
  // Call before the planner hears of other locked circuits, as it would drop the intents that they cross.
  void locked_changed();
  void force(Forced forced);
  [[nodiscard]] bool forces_schedule() const { return forced_.schedule; }
  [[nodiscard]] const DrainSet& forced_drains() const { return forced_.drains; }
  // Returns the same. `fibres` says what is in the way of a forced change.
  bool advance(Time now, const StagedSteps& fibres);

  [[nodiscard]] RemovalGate& gate() { return gate_; }
  // Whether the planner has had every open intent.
  [[nodiscard]] bool has_offered_all() const { return offered_ && withheld_.empty(); }
  [[nodiscard]] bool has_judged_all() const;  // Of those that it has.
  // The changes of schedules and pins that no stage has carried.
  [[nodiscard]] std::size_t left() const;
  // Adds those of them that are blocked, or else the circuits that drains cannot remove.
  void list_blocked(Time now, bool of_drains, BlockedChanges& blocked) const;
  // Empty unless some of them wait for the circuits of earlier steps, or for a job.
  [[nodiscard]] std::string why_withheld() const;
  // Why the first of a drained part's circuits has not gone. Empty if the planner does not say.
  [[nodiscard]] std::string why_drain_waits(const Drain& part) const;

 private:
  void find_those_behind_jobs();
  // Those that the first gate holds back now.
  RemovalGate::Ports ports_to_withhold(Time now);
  [[nodiscard]] std::vector<Change> open_at(const RemovalGate::Ports& ports) const;
  [[nodiscard]] bool is_forced(const HeldChange& held) const;
  [[nodiscard]] bool is_forced_for(const Reservation& job, const Circuit& circuit) const;
  [[nodiscard]] bool has_waited_enough(Time now, const HeldChange& held) const;
  void renew_forced(Time now, const StagedSteps& fibres);

  const CommittedState& state_;
  RemovalGate gate_;
  ComingSteps coming_;
  Planner* planner_ = nullptr;
  bool offered_ = false;  // The planner has been given the table, but for `withheld_`.
  RemovalGate::Ports withheld_;
  RemovalGate::Ports behind_jobs_;  // Their intents wait, and cross a job's circuit.
  // Sorted. These waited under an earlier leader, for nobody knows how long. So they are shown as blocked as
  // soon as the planner holds them, or each election would hide the trouble for a second.
  std::vector<Change> inherited_;
  Time inherited_until_ = kNever;  // By then each has waited long enough under this leader.
  Forced forced_;
  Time forced_at_ = kLongAgo;    // When that last changed.
  std::vector<Change> forcing_;  // Those that have waited enough. Sorted.
  std::vector<Circuit> let_go_;  // As the planner was last told. Sorted.
  Time force_at_ = kLongAgo;
};

}  // namespace heliostat
