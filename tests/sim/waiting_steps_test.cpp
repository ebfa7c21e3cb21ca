// A step that waits because the traffic of a circuit that it removes has no other way.
#include <gtest/gtest-spi.h>

#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The parameter is whether the leader dies during the wait.
class StepBehindTraffic : public Carrying, public testing::WithParamInterface<bool> {
 protected:
  static ScheduleStep step(Duration at, int spine, int src, int dst) {
    return {at, {{{SpineId(spine), TorId(src), dst < 0 ? kNoTor : TorId(dst)}}}};
  }
  void load_both_circuits(Duration span) {
    send({{0, 1, gbps(560)}}, span);
    wait(200ms);
  }
  void maybe_elect() {
    if (GetParam()) simulator_.kill(leader().first);
    wait(1s);
  }
  Time when_lit(const Circuit& awaited) {
    for (const Time give_up = simulator_.now() + 10s; simulator_.now() < give_up; wait(1ms)) {
      if (std::ranges::count(lit(awaited.spine.value), awaited) > 0) break;
    }
    return simulator_.now();
  }
  // Step 1 gives 0->1 a circuit on spine 5, and step 2 would remove that on spine 4. Returns once the switch
  // of the first has died, and the traffic has ended.
  void lose_the_replacement(const std::vector<ScheduleStep>& more) {
    ASSERT_EQ(outcome_of(connect(circuit(4, 0, 1))), Outcome::kDone);
    ApplySchedule apply{{.steps = {step(0s, 5, 0, 1), step(500ms, 4, 0, -1)}}};
    std::ranges::copy(more, std::back_inserter(apply.schedule.steps));
    begin(apply);
    wait(100ms);
    load_both_circuits(3s);
    wait(500ms);
    maybe_elect();
    simulator_.kill(spine(5));
    wait(3s);
  }
  void expect_removal_only_once_it_is_back() {
    EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1)));
    EXPECT_THAT(leader().second.schedule_waits, HasSubstr("removes circuits, and waits until spine 5"));
    simulator_.restart(spine(5));
    wait(2s);
    EXPECT_THAT(lit(4), IsEmpty());
  }
  std::pair<NodeId, ControllerStatus> leader() {
    std::erase_if(replicas_, [&](NodeId id) { return simulator_.node(id) == nullptr; });
    return Carrying::leader();
  }
};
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

TEST_P(StepBehindTraffic, KeepsACircuitWhoseReplacementHasGoneDarkMeanwhile) {
  lose_the_replacement({step(600ms, 5, 3, 4)});
  expect_removal_only_once_it_is_back();
  EXPECT_THAT(lit(5), Contains(circuit(5, 3, 4)));
}

TEST_P(StepBehindTraffic, KeepsItAsTheLastStepToo) {
  lose_the_replacement({});
  expect_removal_only_once_it_is_back();
}

using WithheldStep = StepBehindTraffic;
INSTANTIATE_TEST_SUITE_P(UnderOneLeader, WithheldStep, testing::Values(false));

TEST_P(WithheldStep, OutlastsAnotherScheduleUntilACancel) {
  lose_the_replacement({});
  EXPECT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kCommitted);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 1), circuit(4, 8, 9)));
  EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  EXPECT_EQ(outcome_of(connect(circuit(4, 8, 10))), Outcome::kDone);
  EXPECT_THAT(lit(4), Contains(circuit(4, 0, 1)));
}

TEST_P(WithheldStep, OutlastsAnElection) {
  lose_the_replacement({});
  simulator_.kill(leader().first);
  wait(2s);
  expect_removal_only_once_it_is_back();
}

// Expected to fail: what is left of bug 323. A new leader knows only what the last schedule has built.
TEST_P(WithheldStep, OutlastsAnotherScheduleAndThenAnElection) {
  lose_the_replacement({});
  ASSERT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kCommitted);
  simulator_.kill(leader().first);
  wait(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(lit(4), Contains(circuit(4, 0, 1))), "lit(4)");
}

TEST_P(WithheldStep, OutlastsARestartOfItsOwnSwitch) {
  lose_the_replacement({});
  simulator_.restart(spine(4));
  wait(4s);
  expect_removal_only_once_it_is_back();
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
  wait(4s);
  EXPECT_FALSE(waits());
}

TEST_P(OrderBehindTraffic, EndsOnceTheReceiverStaysDead) {
  order_under_load(10s);
  simulator_.kill(host(1));
  wait(5s);
  EXPECT_FALSE(waits());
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
  for (int index = 0; index < 50; ++index)
    apply.schedule.steps.push_back(step(2s + index * 100ms, 5, 8, 9 + index % 2));
  begin(apply);
  for (const Duration span : {500ms, 2500ms}) {
    wait(span);
    ASSERT_TRUE(waits());
  }
  wait(1500ms);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 0, 2)));
  EXPECT_GT(leader().second.schedule_steps_left, 0);
}

// The planner is replaced before and after each of these steps.
class PinBesideSparseSteps : public OrderBehindTraffic {
 protected:
  void begin_both() {
    order_under_load(20s);
    ApplySchedule apply{{.staged = true}};
    for (int index = 0; index < 10; ++index)
      apply.schedule.steps.push_back(step(index * 1500ms, 5, 8, 9 + index % 2));
    begin(apply);
    wait(300ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Only, PinBesideSparseSteps, testing::Values(true));

TEST_P(PinBesideSparseSteps, OutlastsAStallOfTheSender) {
  begin_both();
  simulator_.pause(host(0));
  wait(2s);
  simulator_.resume(host(0));
  wait(2s);
  EXPECT_TRUE(waits());
}

TEST_P(PinBesideSparseSteps, EndsOnceTheReceiverStaysDead) {
  begin_both();
  simulator_.kill(host(1));
  wait(4s);
  EXPECT_FALSE(waits());
}

TEST_P(PinBehindTraffic, HoldsUpNoScheduleOfOtherPorts) {
  order_under_load(10s);
  EXPECT_EQ(outcome_of(connect(circuit(5, 8, 9))), Outcome::kDone);
  EXPECT_TRUE(waits());
}

}  // namespace
}  // namespace heliostat::operating
