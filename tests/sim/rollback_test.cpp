// Which schedule a rollback without a number undoes.
#include "control/controller/state/request_history.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BareRollback : public Operating {
 protected:
  void SetUp() override {
    must(connect(kGood));
    must(connect(kBad));
  }
  void must(decltype(OperatorRequest::body) body) { ASSERT_EQ(outcome_of(std::move(body)), Outcome::kDone); }
  void apply_for_later() {
    ApplySchedule later = connect(circuit(3, 6, 7));
    later.schedule.steps[0].at = 1h;
    begin(later);
    wait(100ms);
  }
  void expect_after_rollbacks(Circuit only) {
    for (int repeat = 0; repeat < 2; ++repeat) {
      must(RollBack{});
      EXPECT_THAT(lit(2), ElementsAre(only));
    }
  }

  const Circuit kGood = circuit(2, 0, 1);
  const Circuit kBad = circuit(2, 0, 5);
};

TEST_F(BareRollback, DoesNotUndoANumberedOneThatReplacedAWaitingSchedule) {
  apply_for_later();
  must(RollBack{2});
  expect_after_rollbacks(kGood);
}

TEST_F(BareRollback, DoesNothingAfterOneThatCancelledAndANumberedOne) {
  apply_for_later();
  must(RollBack{});
  must(RollBack{2});
  expect_after_rollbacks(kGood);
  EXPECT_THAT(end(begin(RollBack{})).text, testing::HasSubstr("nothing was changed"));
}

TEST_F(BareRollback, DoesNotUndoANumberedOneThatWentFurtherOrUndidAnother) {
  must(RollBack{});
  must(RollBack{3});
  expect_after_rollbacks(kBad);
  must(RollBack{1});
  must(ApplySchedule{});
  must(RollBack{});
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(BareRollback, IsNotDoneBeforeTheOneThatItRepeats) {
  simulator_.kill(spine(2));
  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_EQ(outcome_of(RollBack{}), Outcome::kCommitted);
  simulator_.restart(spine(2));
  wait(3s);
  EXPECT_THAT(lit(2), ElementsAre(kGood));
}

TEST_F(BareRollback, ThatDidNothingUndoesNoLaterScheduleWhenItIsRepeated) {
  must(RollBack{});
  const OperatorCall idle(replicas_, {RequestId(9001), RollBack{}}, kPatience);
  ASSERT_EQ(end(start(idle)).outcome, Outcome::kDone);
  must(connect(kBad));
  EXPECT_EQ(end(start(idle)).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(kBad));
}

TEST_F(BareRollback, GoesNoFurtherThanOneThatNamedTheWaitingSchedule) {
  apply_for_later();
  must(RollBack{3});
  expect_after_rollbacks(kBad);
}

TEST_F(BareRollback, SeesARepeatBeyondSchedulesThatNeverBegan) {
  apply_for_later();
  must(ApplySchedule{});
  must(connect(kBad));
  apply_for_later();
  must(connect(kBad));
  apply_for_later();
  expect_after_rollbacks(kBad);
  must(connect(kBad));
  expect_after_rollbacks(kGood);
}

TEST_F(BareRollback, SeesARepeatBeyondTheRestartOfASwitch) {
  must(SetDrained{{.spine = SpineId(3)}, true});
  simulator_.restart(spine(3));
  wait(2s);
  must(SetDrained{{.spine = SpineId(3)}, false});
  must(connect(kBad));
  expect_after_rollbacks(kGood);
}

TEST_F(BareRollback, SeesARepeatThoughAStepOfTheFirstFollowedAnotherRequest) {
  must(SetPins{.pin = {circuit(3, 2, 3)}});
  ApplySchedule slow = connect(circuit(2, 0, 6));
  slow.schedule.steps.push_back({.at = 1s, .stage = {{{SpineId(2), TorId(0), TorId(7)}}}});
  const OperatorCall& first = begin(slow);
  wait(200ms);
  must(SetPins{.unpin = {circuit(3, 2, 3)}});
  ASSERT_EQ(end(first).outcome, Outcome::kDone);
  must(slow);
  expect_after_rollbacks(kBad);
}

TEST_F(BareRollback, SeesNoRepeatAfterAPinMovedCircuits) {
  must(SetPins{.pin = {circuit(2, 0, 3)}});
  must(SetPins{.unpin = {circuit(2, 0, 3)}});
  apply_for_later();
  for (const NodeId id : replicas_) simulator_.restart(id);
  wait(2s);
  for (int repeat = 0; repeat < 2; ++repeat) must(connect(kBad));
  expect_after_rollbacks(circuit(2, 0, 3));
}

TEST_F(BareRollback, SeesNoRepeatAfterARollbackMovedCircuits) {
  must(RollBack{1});
  must(connect(kBad));
  must(RollBack{});
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(BareRollback, DoesNothingAgainOnceTheHistoryHasForgottenTheFirst) {
  must(RollBack{});
  for (std::size_t turn = 0; turn < RequestHistory::kMostRecords; ++turn) must(SetPaused{false});
  EXPECT_THAT(end(begin(RollBack{})).text, testing::HasSubstr("nothing was changed, as request 3"));
}

}  // namespace
}  // namespace heliostat::operating
