#pragma once

#include "control/controller/requests/coming_steps.h"
#include "control/controller/requests/derive_claims.h"
#include "control/controller/requests/force.h"

namespace heliostat {

// Counts every change, and lists the first ones.
struct BlockedChanges {
  std::size_t most = 0;
  std::size_t count = 0;
  std::vector<BlockedChange> listed;

  void add(const Change& change, const auto& why) {
    if (count++ < most) listed.push_back({change, why()});
  }
};

// Keeps one leader's planner supplied with the table of claims, and says which of them are blocked.
//
// An intent passes two gates on its way into a stage. At the first, RemovalGate says whether the circuits
// that it counts on are lit, and no job may hold one of its ports. The table marks those that fail as
// withheld. At the second, the planner says whether the traffic that it displaces has another way.
class Executor {
 public:
  explicit Executor(const LeaderView& view);

  // Null detaches the planner. `by_script` is as in LeaderHolds.
  void attach(Planner* planner, bool by_script = false);
  // Call right after the state has applied the entry.
  void committed(Time now, const Entry& entry);
  void follow_clients(const OpenRequests& requests);
  // Gives the planner a new table if any claim may have changed. Call it before each plan. Returns whether a
  // stage that was planned earlier may hold a move that the new table forbids. `fibres` says what is in the
  // way of a forced change.
  bool advance(Time now, std::optional<SpineId> restarting, const StagedSteps& fibres);

  // The planner's last table, and whether an entry has committed since.
  [[nodiscard]] const Claims& claims() const { return *claims_; }
  [[nodiscard]] bool is_outdated() const { return planner_ != nullptr && outdated_; }
  [[nodiscard]] RemovalGate& gate() { return gate_; }
  [[nodiscard]] const Force& force() const { return force_; }
  // The locked circuits that this equipment cannot carry. The planner never hears of them.
  [[nodiscard]] const std::vector<Misfit>& misfits() const { return misfits_; }
  // Whether the committed wiring lacks one of the others.
  [[nodiscard]] bool lock_waits() const;
  // Whether the planner has returned a stage for each open intent that needed one. There must be a planner.
  [[nodiscard]] bool has_carried_all_steps() const;
  // Whether it has looked at each change that it holds.
  [[nodiscard]] bool has_judged_all() const;
  // The changes of schedules and pins that no stage has carried.
  [[nodiscard]] std::size_t left() const;
  // Adds those of them that are blocked, or else the circuits that drains cannot remove.
  void list_blocked(Time now, bool of_drains, BlockedChanges& blocked) const;
  // Empty unless some of them wait for the circuits of earlier steps, or for a job.
  [[nodiscard]] std::string why_withheld() const;
  // Why the first of a drained part's circuits has not gone. Empty if the planner does not say.
  [[nodiscard]] std::string why_drain_waits(const Drain& part) const;

 private:
  void schedule_began();
  void step_committed(Time now, const TargetEntry& step);
  void renew_locks();
  [[nodiscard]] bool builds_a_misfit(const Stage& stage) const;
  [[nodiscard]] bool any_job_swaps() const;
  void find_those_behind_jobs();
  // Those that the first gate holds back now.
  RemovalGate::Ports ports_to_withhold(Time now);
  [[nodiscard]] std::vector<Change> open_at(const RemovalGate::Ports& ports) const;

  const Site& site_;
  const CommittedState& state_;
  const SwitchLinks& switches_;
  RemovalGate gate_;
  Force force_;
  ComingSteps coming_;
  std::vector<Misfit> misfits_;
  LeaderHolds holds_;
  Planner* planner_ = nullptr;
  SharedClaims claims_ = std::make_shared<const Claims>();
  // Of the last table whose steps were new. A busy planner may never catch up with the very last.
  std::uint64_t steps_version_ = 0;
  bool outdated_ = true;
  RemovalGate::Ports behind_jobs_;  // Their intents wait, and cross a job's circuit.
  // Sorted. These waited under an earlier leader, for nobody knows how long. So they are shown as blocked as
  // soon as the planner holds them, or each election would hide the trouble for a second.
  std::vector<Change> inherited_;
  Time inherited_until_ = kNever;  // By then each has waited long enough under this leader.
};

}  // namespace heliostat
