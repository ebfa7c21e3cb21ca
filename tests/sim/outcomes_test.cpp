// What `done` and `replaced` mean while switches are down, and what a step waits for.
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Change on(int spine, int src, int dst) { return {SpineId(spine), TorId(src), TorId(dst)}; }
Change off(int spine, int src) { return {SpineId(spine), TorId(src), kNoTor}; }

// Spines 2 to 5 are demand-aware.
class Outcomes : public Operating {
 protected:
  Outcomes() : Operating(fabric_with(3, 4)) {}

  const OperatorCall& begin_as(int id, decltype(OperatorRequest::body) body) {
    return start(OperatorCall(replicas_, {RequestId(id), std::move(body)}, kPatience));
  }
  void lose(NodeId id) {
    simulator_.kill(id);
    wait(500ms);
  }
  void restart_replicas() {
    for (const NodeId id : replicas_) simulator_.restart(id);
    wait(2s);
  }
};

TEST_F(Outcomes, APinThatIsUnpinnedBeforeItIsLitIsReplaced) {
  lose(spine(2));
  const OperatorCall& pinning = begin(SetPins{.pin = {circuit(2, 0, 1)}});
  wait(100ms);
  EXPECT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 0, 1)}}), Outcome::kDone);
  simulator_.restart(spine(2));
  EXPECT_EQ(end(pinning).outcome, Outcome::kReplaced);
}

TEST_F(Outcomes, AStagedScheduleThatIsUndoneBeforeItIsLitIsReplacedWhoeverIsAsked) {
  lose(spine(2));
  const OperatorCall& applying = begin_as(1001, connect(circuit(2, 0, 1), true));
  wait(100ms);
  begin(connect(circuit(2, 0, 2), true));
  simulator_.restart(spine(2));
  EXPECT_EQ(end(applying).outcome, Outcome::kReplaced);
  restart_replicas();
  EXPECT_EQ(end(begin_as(1001, connect(circuit(2, 0, 1), true))).outcome, Outcome::kReplaced);
}

TEST_F(Outcomes, OneThatALaterScheduleLeavesAloneIsDoneWhenItIsLit) {
  lose(spine(2));
  const OperatorCall& applying = begin(connect(circuit(2, 0, 1), true));
  wait(100ms);
  EXPECT_EQ(outcome_of(connect(circuit(3, 0, 2), true)), Outcome::kDone);
  EXPECT_FALSE(applying.result());
  simulator_.restart(spine(2));
  EXPECT_EQ(end(applying).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Outcomes, ARepeatOfWhatWasDoneStaysDoneOnceItHasBeenUndone) {
  ASSERT_EQ(end(begin_as(1001, connect(circuit(2, 0, 1)))).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2))), Outcome::kDone);
  restart_replicas();
  EXPECT_EQ(end(begin_as(1001, connect(circuit(2, 0, 1)))).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 2)));
}

TEST_F(Outcomes, APauseWaitsForAFrozenSwitchOnlyIfThatHasMovesLeft) {
  simulator_.pause(spine(2));
  simulator_.pause(spine(3));
  begin(connect(circuit(2, 0, 1), true));
  wait(10ms);
  const OperatorCall& pausing = begin(SetPaused{true});
  wait(1s);
  EXPECT_FALSE(pausing.result());
  simulator_.resume(spine(2));
  EXPECT_EQ(end(pausing).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Outcomes, APauseWaitsForAFrozenSwitchThatItsLeaderHasNeverHeard) {
  simulator_.pause(spine(2));
  begin(connect(circuit(2, 0, 1), true));
  wait(10ms);
  restart_replicas();
  const OperatorCall& pausing = begin(SetPaused{true});
  wait(1s);
  EXPECT_FALSE(pausing.result());
  simulator_.resume(spine(2));
  EXPECT_EQ(end(pausing).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Outcomes, APauseThatAResumeOvertakesIsReplacedButOneThatWasDoneStaysSo) {
  ASSERT_EQ(end(begin_as(1001, SetPaused{true})).outcome, Outcome::kDone);
  simulator_.pause(spine(2));
  begin(connect(circuit(2, 0, 1), true));
  wait(10ms);
  const OperatorCall& pausing = begin_as(1002, SetPaused{true});
  wait(500ms);
  ASSERT_EQ(outcome_of(SetPaused{false}), Outcome::kDone);
  simulator_.resume(spine(2));
  EXPECT_EQ(end(pausing).outcome, Outcome::kReplaced);
  restart_replicas();
  EXPECT_EQ(end(begin_as(1001, SetPaused{true})).outcome, Outcome::kDone);
  EXPECT_EQ(end(begin_as(1002, SetPaused{true})).outcome, Outcome::kReplaced);
}

TEST_F(Outcomes, APauseNamesADeadSwitchOnlyIfThatHasMovesLeft) {
  simulator_.kill(spine(2));
  simulator_.kill(spine(3));
  begin(connect(circuit(2, 0, 1), true));
  wait(10ms);
  const OperatorReply reply = end(begin(SetPaused{true}));
  EXPECT_EQ(reply.outcome, Outcome::kDone);
  EXPECT_THAT(reply.text, testing::EndsWith("make their earlier moves when they return: 2"));
}

TEST_F(Outcomes, ARollbackDoesNotWaitForADrainedSpineThatIsOff) {
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(5)}, true}), Outcome::kDone);
  lose(spine(5));
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  EXPECT_EQ(outcome_of(RollBack{}), Outcome::kDone);
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(Outcomes, ASwapKeepsAPairsCircuitWhileItsNewSwitchIsFrozen) {
  ASSERT_EQ(outcome_of(ApplySchedule{{.steps = {{0s, {{on(3, 1, 2), on(2, 6, 7)}}}}}}), Outcome::kDone);
  simulator_.pause(spine(2));
  const OperatorCall& swapping = begin(
      ApplySchedule{{.steps = {{0s, {{on(2, 1, 2), on(3, 6, 7)}}}, {500ms, {{off(3, 1), off(2, 6)}}}}}});
  wait(1s);
  EXPECT_THAT(lit(3), Contains(circuit(3, 1, 2)));
  simulator_.resume(spine(2));
  EXPECT_EQ(end(swapping).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 1, 2)));
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 6, 7)));
}

TEST_F(Outcomes, EmptyingADeadSwitchGoesAheadButExcusesNoLaterStep) {
  ASSERT_EQ(outcome_of(ApplySchedule{{.steps = {{0s, {{on(3, 1, 2), on(2, 6, 7)}}}}}}), Outcome::kDone);
  lose(spine(2));
  begin(ApplySchedule{
      {.steps = {{0s, {{on(2, 1, 2)}}}, {100ms, {{off(2, 6), on(4, 6, 7)}}}, {200ms, {{off(3, 1)}}}}}});
  wait(1s);
  EXPECT_THAT(lit(4), ElementsAre(circuit(4, 6, 7)));
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 1, 2)));
}

class DarkReplacement : public Outcomes, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(UnderTheSameLeaderAndAnother, DarkReplacement, testing::Bool());

TEST_P(DarkReplacement, HoldsUpEveryLaterStepThatRemovesCircuits) {
  ASSERT_EQ(outcome_of(ApplySchedule{{.steps = {{0s, {{on(3, 1, 2), on(3, 6, 7)}}}}}}), Outcome::kDone);
  begin(ApplySchedule{
      {.steps = {{0s, {{on(2, 1, 2), on(2, 6, 7)}}}, {200ms, {{off(3, 1)}}}, {1500ms, {{off(3, 6)}}}}}});
  wait(400ms);
  lose(spine(2));
  if (GetParam()) restart_replicas();
  wait(2s);
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 6, 7)));
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_THAT(lit(3), IsEmpty());
}

TEST_F(Outcomes, ASafeRotorStaysSafeUnderALeaderThatNeverHeardADeadHost) {
  const SetDrained drain{{.spine = SpineId(1)}, true};
  ASSERT_EQ(outcome_of(drain), Outcome::kDone);
  simulator_.kill(spine(1));
  lose(node_of(HostId(1)));
  restart_replicas();
  EXPECT_EQ(outcome_of(drain), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetDrained{drain.part, false}), Outcome::kDone);
  const OperatorReply again = end(begin(drain));
  EXPECT_EQ(again.outcome, Outcome::kCommitted);
  EXPECT_THAT(again.text, HasSubstr("tor:1 does not report"));
}

}  // namespace
}  // namespace heliostat::operating
