// A step that waits because the traffic of a circuit that it removes has no other way.
#include "sim/waiting_steps.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

INSTANTIATE_TEST_SUITE_P(UnderOneLeaderAndTwo, StepBehindTraffic, testing::Bool());

TEST_P(StepBehindTraffic, TakesTheLaterStepsWithIt) {
  for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 1))), Outcome::kDone);
  load_both_circuits(3s);
  begin(ApplySchedule{{.steps = {step(0s, 4, 0, 2), step(300ms, 5, 3, 4), step(600ms, 5, 5, 6)}}});
  wait(500ms);
  maybe_elect();
  EXPECT_THAT(leader().second.schedule_waits, HasSubstr("step 2 waits until spine 4"));
  Time last = when_lit(circuit(4, 0, 2));
  for (const Circuit& next : {circuit(5, 3, 4), circuit(5, 5, 6)}) {
    const Duration gap = when_lit(next) - last;
    EXPECT_GT(gap, 285ms);
    EXPECT_LT(gap, 400ms);
    last += gap;
  }
}

// The parameter is whether it is a pin that waits, and not a step that disconnects.
class OrderBehindTraffic : public StepBehindTraffic {
 protected:
  void order_under_load(Duration span) {
    for (const int id : {4, 5}) ASSERT_EQ(outcome_of(connect(circuit(id, 0, 5))), Outcome::kDone);
    send({{0, 5, gbps(560)}}, span);
    wait(200ms);
    if (GetParam()) begin(SetPins{.pin = {circuit(4, 0, 2)}});
    if (!GetParam()) begin(ApplySchedule{{.steps = {step(0s, 4, 0, -1)}}});
    wait(200ms);
  }
  bool waits() { return std::ranges::count(lit(4), circuit(4, 0, 5)) > 0; }
};
INSTANTIATE_TEST_SUITE_P(StepOrPin, OrderBehindTraffic, testing::Bool());

TEST_P(OrderBehindTraffic, OutlastsAStallOrARestartAndEndsWithTheTraffic) {
  order_under_load(12s);
  for (const auto& [node, span] : {std::pair{spine(4), 400ms}, {host(0), 1400ms}, {host(1), 1400ms}}) {
    simulator_.pause(node);
    wait(span);
    simulator_.resume(node);
    wait(1s);
    ASSERT_TRUE(waits()) << node.name();
  }
  simulator_.restart(spine(4));
  simulator_.kill(leader().first);
  wait(3s);
  ASSERT_TRUE(waits());
  wait(4s + DemandPeaks::kSpan);
  EXPECT_FALSE(waits());
}

TEST_P(OrderBehindTraffic, OutlastsARebootOfTheReceiver) {
  order_under_load(20s);
  simulator_.kill(host(1));
  wait(7s);
  simulator_.restart(host(1));
  wait(2s);
  EXPECT_TRUE(waits());
}

TEST_P(OrderBehindTraffic, DoesNotWaitForAReceiverThatIsLongDead) {
  simulator_.kill(host(1));
  wait(4s);
  order_under_load(10s);
  wait(300ms);
  EXPECT_FALSE(waits());
}

using PinBehindTraffic = OrderBehindTraffic;
INSTANTIATE_TEST_SUITE_P(Only, PinBehindTraffic, testing::Values(true));

TEST_P(PinBehindTraffic, WaitsBesideAStagedScheduleWhetherItsStepsAreFarOrNear) {
  order_under_load(4s);
  ApplySchedule apply{{.staged = true}};
  for (int index = 0; index < 100; ++index)
    apply.schedule.steps.push_back(step(2s + index * 100ms, 5, 8, 9 + index % 2));
  begin(apply);
  for (const Duration span : {500ms, 2500ms}) {
    wait(span);
    ASSERT_TRUE(waits());
  }
  wait(1500ms + DemandPeaks::kSpan);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 2)));
  EXPECT_GT(leader().second.schedule_steps_left, 0);
}

// The planner is replaced before and after each of these steps.
class OrderBesideSparseSteps : public OrderBehindTraffic {
 protected:
  void begin_both(Duration gap = 1500ms, Duration load_span = 20s) {
    order_under_load(load_span);
    ApplySchedule apply{{.staged = true}};
    for (int index = 0; index < 10; ++index)
      apply.schedule.steps.push_back(step(index * gap, 5, 8, 9 + index % 2));
    begin(apply);
    wait(300ms);
  }
};
INSTANTIATE_TEST_SUITE_P(OnlyAPin, OrderBesideSparseSteps, testing::Values(true));

TEST_P(OrderBesideSparseSteps, OutlastsAStallOfTheSender) {
  begin_both();
  simulator_.pause(host(0));
  wait(2s);
  simulator_.resume(host(0));
  wait(2s);
  EXPECT_TRUE(waits());
}

TEST_P(OrderBesideSparseSteps, OutlastsARebootOfEitherEnd) {
  begin_both();
  for (const int id : {1, 0}) {
    simulator_.kill(host(id));
    wait(7s);
    EXPECT_TRUE(waits());
    simulator_.restart(host(id));
  }
  send({{0, 5, gbps(560)}}, 3s);  // The sender has lost what it had been given to send.
  wait(2500ms);
  EXPECT_TRUE(waits());
  wait(4s + DemandPeaks::kSpan);
  EXPECT_FALSE(waits());
}

TEST_P(OrderBesideSparseSteps, EndsWithTheTrafficThoughTheStepsAreJustOverASecondApart) {
  begin_both(1005ms, 2s);
  ASSERT_TRUE(waits());
  wait(2s + DemandPeaks::kSpan);
  EXPECT_FALSE(waits());
}

using StepBesideSparseSteps = OrderBesideSparseSteps;
INSTANTIATE_TEST_SUITE_P(Only, StepBesideSparseSteps, testing::Values(false));

TEST_P(StepBesideSparseSteps, IsCancelledByThem) {
  begin_both(1500ms, 2s);
  wait(4s + DemandPeaks::kSpan);
  EXPECT_TRUE(waits());
  EXPECT_EQ(leader().second.target_changes_left, 0);
}

using DisconnectBehindTraffic = OrderBehindTraffic;
INSTANTIATE_TEST_SUITE_P(Only, DisconnectBehindTraffic, testing::Values(false));

TEST_P(DisconnectBehindTraffic, EndsWithADeadSwitchOnlyIfItIsAskedForAgain) {
  order_under_load(20s);
  const auto committed = [&] { return end(begin(ShowWiring{})).wiring.value().committed; };
  simulator_.kill(spine(4));
  wait(7s);
  EXPECT_THAT(committed(), testing::Contains(circuit(4, 0, 5)));
  begin(ApplySchedule{{.steps = {step(0s, 4, 0, -1)}}});
  wait(500ms);
  EXPECT_THAT(committed(), testing::Not(testing::Contains(circuit(4, 0, 5))));
}

TEST_P(PinBehindTraffic, HoldsUpNoScheduleOfWhichPlanningHasMovedACircuit) {
  order_under_load(20s);
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  simulator_.kill(spine(5));
  wait(500ms);
  ApplySchedule apply{.schedule = {.steps = {step(0s, 4, 8, 9)}}, .pause_planning = false};
  apply.schedule.steps[0].stage.changes.push_back({SpineId(5), TorId(12), TorId(13)});
  const OperatorCall& call = start(OperatorCall(replicas_, {RequestId(901), apply}, 6s));
  when_lit(circuit(4, 8, 9));
  send({{8, 10, gbps(150)}});
  when_lit(circuit(4, 8, 10));
  simulator_.restart(spine(5));
  EXPECT_EQ(end(call).outcome, Outcome::kDone);
  EXPECT_TRUE(waits());
}

TEST_P(PinBehindTraffic, HoldsUpNoScheduleOfOtherPorts) {
  order_under_load(10s);
  EXPECT_EQ(outcome_of(connect(circuit(5, 8, 9))), Outcome::kDone);
  EXPECT_TRUE(waits());
}

}  // namespace
}  // namespace heliostat::operating
