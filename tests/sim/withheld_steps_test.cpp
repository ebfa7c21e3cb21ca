// A step that has waited for traffic, and whose schedule's earlier circuits go dark meanwhile.
#include "sim/waiting_steps.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class WithheldStep : public StepBehindTraffic {
 protected:
  explicit WithheldStep(const Fabric& fabric = two_of_each_kind()) : StepBehindTraffic(fabric) {}

  // Step 1 gives 0->1 a circuit on spine 5, and step 2 would remove that on spine 4.
  void hold_the_removal(const std::vector<ScheduleStep>& more = {}) {
    ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
    ApplySchedule apply{{.steps = {step(0s, 5, 0, 1), step(500ms, 4, 0, -1)}}};
    std::ranges::copy(more, std::back_inserter(apply.schedule.steps));
    begin(apply);
    wait(100ms);
    load_both_circuits(3s);
    wait(500ms);
  }
  // Returns once the traffic has ended, and its peak is forgotten.
  void lose_the_replacement() {
    maybe_elect();
    simulator_.kill(spine(5));
    wait(3s + DemandPeaks::kSpan);
  }
  void elect() {
    for (const NodeId id : replicas_) simulator_.restart(id);
    wait(3s);
  }
  void expect_removal_only_once_it_is_back(const std::vector<Circuit>& others = {}) {
    std::vector<Circuit> all = others;
    all.insert(all.begin(), circuit(4, 0, 1));
    EXPECT_EQ(lit(4), all);
    EXPECT_THAT(leader().second.schedule_waits, HasSubstr("removes circuits, and waits until spine 5"));
    simulator_.restart(spine(5));
    wait(2s);
    EXPECT_EQ(lit(4), others);
  }
  void expect_it_to_stay_for_good(std::vector<Circuit> all) {
    all.insert(all.begin(), circuit(4, 0, 1));
    EXPECT_EQ(lit(4), all);
    EXPECT_EQ(leader().second.target_changes_left, 0);
    simulator_.restart(spine(5));
    wait(2s);
    EXPECT_EQ(lit(4), all);
  }
};
INSTANTIATE_TEST_SUITE_P(UnderOneLeaderAndTwo, WithheldStep, testing::Bool());

TEST_P(WithheldStep, KeepsACircuitWhoseReplacementHasGoneDark) {
  hold_the_removal({step(600ms, 5, 3, 4)});
  lose_the_replacement();
  expect_removal_only_once_it_is_back();
  EXPECT_THAT(lit(5), Contains(circuit(5, 3, 4)));
}

TEST_P(WithheldStep, KeepsItAsTheLastStepToo) {
  hold_the_removal();
  lose_the_replacement();
  expect_removal_only_once_it_is_back();
}

TEST_P(WithheldStep, IsCancelledByAnotherSchedule) {
  hold_the_removal({step(600ms, 5, 3, 4)});
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  lose_the_replacement();
  expect_it_to_stay_for_good({circuit(4, 8, 9)});
}

TEST_P(WithheldStep, KeepsItThoughALaterStepTurnsTheSenderThatDisplacesIt) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
  begin(ApplySchedule{{.steps = {step(0s, 5, 0, 1), step(500ms, 4, 2, 1), step(520ms, 4, 2, 3)}}});
  wait(100ms);
  load_both_circuits(3s);
  wait(600ms);
  lose_the_replacement();
  expect_removal_only_once_it_is_back({circuit(4, 2, 3)});
}

TEST_P(WithheldStep, KeepsItThoughItFellDueWhileItsSwitchWasDown) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
  begin(ApplySchedule{{.steps = {step(0s, 5, 0, 1), step(0s, 4, 8, 9), step(1s, 4, 0, -1)}}});
  wait(100ms);
  load_both_circuits(5s);
  simulator_.kill(spine(4));
  wait(1s);
  simulator_.restart(spine(4));
  wait(2s);
  lose_the_replacement();
  expect_removal_only_once_it_is_back({circuit(4, 8, 9)});
}

Fabric with_four_demand_aware() {
  Fabric fabric = two_of_each_kind();
  fabric.demand_aware.spines = 4;
  return fabric;
}

class StepsOfTwoSchedules : public WithheldStep {
 protected:
  StepsOfTwoSchedules() : WithheldStep(with_four_demand_aware()) {}

  // The first schedule's only step waits for traffic. The second moves 8->9 from spine 6 to spine 7.
  void lose_the_second_ones_circuit(const std::vector<ScheduleStep>& more, Rate load) {
    for (const Circuit& old : {circuit(4, 0, 1), circuit(5, 0, 1), circuit(6, 8, 9)})
      ASSERT_EQ(outcome_of(connect(old)), Outcome::kDone);
    load_both_circuits(4s);
    begin(ApplySchedule{{.steps = {step(0s, 4, 0, -1)}}});
    wait(200ms);
    ApplySchedule apply{{.steps = {step(0s, 7, 8, 9), step(500ms, 6, 8, -1)}}};
    std::ranges::copy(more, std::back_inserter(apply.schedule.steps));
    begin(apply);
    wait(100ms);
    send({{8, 9, load}}, 3s);
    wait(700ms);
    ASSERT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
    simulator_.kill(spine(7));
    maybe_elect();
    wait(4s + DemandPeaks::kSpan);
  }
};
INSTANTIATE_TEST_SUITE_P(UnderOneLeaderAndTwo, StepsOfTwoSchedules, testing::Bool());

TEST_P(StepsOfTwoSchedules, TheEarlierIsCancelledThoughTheLaterHasEnded) {
  lose_the_second_ones_circuit({}, gbps(1));
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  EXPECT_THAT(lit(6), IsEmpty());
}

TEST_P(StepsOfTwoSchedules, TheEarlierIsCancelledAndTheLaterWithheld) {
  lose_the_second_ones_circuit({step(60s, 6, 3, 4)}, gbps(560));
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  EXPECT_THAT(lit(6), ElementsAre(circuit(6, 8, 9)));
}

TEST_P(StepsOfTwoSchedules, TheLaterIsWithheldOnlyForItsOwnCircuits) {
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  hold_the_removal();
  simulator_.kill(spine(5));
  wait(4s + DemandPeaks::kSpan);
  begin(ApplySchedule{{.steps = {step(0s, 6, 8, 9), step(500ms, 4, 8, -1)}}});
  wait(100ms);
  send({{8, 9, gbps(560)}}, 3s);
  wait(700ms);
  maybe_elect();
  simulator_.kill(spine(6));
  wait(3s + DemandPeaks::kSpan);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1), circuit(4, 8, 9)));
  simulator_.restart(spine(6));
  wait(2s);
  expect_it_to_stay_for_good({});
}

TEST_P(StepsOfTwoSchedules, ARepeatedRemovalCountsOnTheLaterOnesCircuits) {
  hold_the_removal();
  simulator_.kill(spine(5));
  wait(4s + DemandPeaks::kSpan);
  begin(ApplySchedule{{.steps = {step(0s, 6, 0, 1), step(500ms, 4, 0, -1)}}});
  wait(100ms);
  load_both_circuits(3s);
  wait(500ms);
  maybe_elect();
  simulator_.kill(spine(6));
  wait(3s + DemandPeaks::kSpan);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  simulator_.restart(spine(6));
  wait(2s);
  EXPECT_THAT(lit(4), IsEmpty());
}

using WithheldLastStep = WithheldStep;
INSTANTIATE_TEST_SUITE_P(UnderOneLeader, WithheldLastStep, testing::Values(false));

TEST_P(WithheldLastStep, EndsWithACancel) {
  hold_the_removal();
  lose_the_replacement();
  EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  expect_it_to_stay_for_good({});
}

TEST_P(WithheldLastStep, IsShownAsBlockedAndGoesIfItIsForced) {
  hold_the_removal();
  lose_the_replacement();
  const ControllerStatus status = leader().second;
  ASSERT_EQ(status.changes_blocked, 1);
  EXPECT_EQ(status.blocked.at(0).change, step(0s, 4, 0, -1).stage.changes[0]);
  EXPECT_THAT(status.blocked[0].why, HasSubstr("from ToR 0 to ToR 1 on spine 5 is dark"));
  const RequestId id = end(begin(ShowAccess{})).access.value().history.back().request;
  start(OperatorCall(replicas_, {.id = id, .body = connect(circuit(5, 0, 1)), .force = true}, kPatience));
  wait(500ms);
  EXPECT_THAT(lit(4), IsEmpty());
}

TEST_P(WithheldLastStep, OutlastsAnElection) {
  hold_the_removal();
  lose_the_replacement();
  simulator_.kill(leader().first);
  wait(2s);
  expect_removal_only_once_it_is_back();
}

TEST_P(WithheldLastStep, StaysCancelledUnderTheNextLeader) {
  hold_the_removal();
  lose_the_replacement();
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  simulator_.kill(leader().first);
  wait(2s);
  expect_it_to_stay_for_good({circuit(4, 8, 9)});
}

TEST_P(WithheldLastStep, OutlastsAResumeAndThenARestartOfEveryReplica) {
  hold_the_removal();
  lose_the_replacement();
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  elect();
  expect_removal_only_once_it_is_back();
}

TEST_P(WithheldLastStep, OutlastsARestartOfItsOwnSwitch) {
  hold_the_removal();
  lose_the_replacement();
  simulator_.restart(spine(4));
  wait(4s);
  expect_removal_only_once_it_is_back();
}

TEST_P(WithheldLastStep, IsNoPartOfABackup) {
  hold_the_removal();
  lose_the_replacement();
  const OperatorReply saved = end(begin(TakeBackup{}));
  EXPECT_THAT(saved.text, HasSubstr("steps to come"));
  EXPECT_EQ(outcome_of(Restore{saved.backup}), Outcome::kInvalid);
  EXPECT_EQ(outcome_of(Restore{saved.backup, true}), Outcome::kCommitted);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
}

TEST_P(WithheldLastStep, IsNoPartOfABackupFromWhileItWaitedForTraffic) {
  hold_the_removal();
  const std::string backup = end(begin(TakeBackup{})).backup;
  lose_the_replacement();
  EXPECT_EQ(outcome_of(Restore{backup, true}), Outcome::kCommitted);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
}

using StepThatCountsOnNothing = WithheldStep;
INSTANTIATE_TEST_SUITE_P(UnderOneLeaderAndTwo, StepThatCountsOnNothing, testing::Bool());

TEST_P(StepThatCountsOnNothing, GoesThoughAnEarlierScheduleWaitsForADeadSwitch) {
  for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 1))), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(5, 3, 4))), Outcome::kDone);
  begin(ApplySchedule{{.steps = {step(0s, 5, 8, 9), step(100ms, 5, 3, -1), step(1s, 5, 8, 10)}}});
  wait(500ms);
  simulator_.kill(spine(5));
  wait(2s);
  load_both_circuits(2s);
  begin(ApplySchedule{{.steps = {step(0s, 4, 0, -1)}}});
  wait(500ms);
  ASSERT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
  maybe_elect();
  wait(3s + DemandPeaks::kSpan);
  EXPECT_THAT(lit(4), IsEmpty());
}

TEST_P(StepThatCountsOnNothing, GoesThoughACircuitOfThePlannersIsDark) {
  for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 1))), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(4, 8, 10)}}), Outcome::kDone);
  send({{0, 1, gbps(560)}, {8, 9, gbps(200)}}, 3s);
  wait(200ms);
  begin(ApplySchedule{{.steps = {step(0s, 4, 0, -1)}}});
  wait(200ms);
  for (const bool paused : {false, true}) {
    ASSERT_EQ(outcome_of(SetPaused{paused}), Outcome::kDone);
    wait(200ms);
  }
  ASSERT_THAT(lit(5), Contains(circuit(5, 8, 9)));
  ASSERT_THAT(lit(4), Contains(circuit(4, 0, 1)));
  lose_the_replacement();
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 8, 10)));
}

}  // namespace
}  // namespace heliostat::operating
