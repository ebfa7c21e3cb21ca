// A change that cannot go is shown with its reason, until that clears, or it is cancelled or forced.
#include "fabric/demand_peaks.h"
#include "sim/carrying.h"

namespace heliostat::operating {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

using Body = decltype(OperatorRequest::body);

// The traffic from ToR 0 to ToR 5 needs both of its circuits, for 8 s.
class BlockedChanges : public Carrying {
 protected:
  BlockedChanges() {
    for (const int id : {4, 5}) EXPECT_EQ(outcome_of(connect(circuit(id, 0, 5))), Outcome::kDone);
    send({{0, 5, gbps(270)}}, 8s);
    wait(300ms);
  }

  OperatorReply ask_as(int id, Body body, bool force = false) {
    return end(
        start(OperatorCall(replicas_, {.id = RequestId(id), .body = std::move(body), .force = force}, 2s)));
  }
  void expect_blocked(const Change& change, std::string_view why) {
    const ControllerStatus status = leader().second;
    ASSERT_EQ(status.changes_blocked, 1);
    EXPECT_EQ(status.blocked.at(0).change, change);
    EXPECT_THAT(status.blocked[0].why, HasSubstr(why));
  }

  const Change kTakes{SpineId(4), TorId(0), TorId(2)};
  const SetPins kPin{.pin = {circuit(4, 0, 2)}};
};

TEST_F(BlockedChanges, AScheduleSaysWhichCircuitIsNeededUntilItsTrafficEnds) {
  const OperatorReply reply = ask_as(901, connect(circuit(4, 0, 2)));
  EXPECT_EQ(reply.outcome, Outcome::kCommitted);
  EXPECT_THAT(reply.text, HasSubstr("does not fit"));
  expect_blocked(kTakes, "from ToR 0 to ToR 5, but the circuit's traffic does not fit");
  simulator_.restart(leader().first);
  wait(2s);
  expect_blocked(kTakes, "does not fit");
  wait(5s + DemandPeaks::kSpan);
  EXPECT_THAT(leader().second.blocked, IsEmpty());
  EXPECT_THAT(lit(4), Contains(circuit(4, 0, 2)));
}

TEST_F(BlockedChanges, ANewLeaderShowsThemAtOnce) {
  for (int id = 901; const Body& body : {Body(connect(circuit(4, 0, 2))), Body(kPin)}) {
    EXPECT_EQ(ask_as(id++, body).outcome, Outcome::kCommitted);
    simulator_.restart(leader().first);
    wait(700ms);
    expect_blocked(kTakes, "from ToR 0 to ToR 5");
    EXPECT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  }
}

TEST_F(BlockedChanges, APinIsBlockedUntilItIsUnpinnedAndThenNeverBuilt) {
  EXPECT_EQ(ask_as(901, kPin).outcome, Outcome::kCommitted);
  expect_blocked(kTakes, "does not fit");
  EXPECT_EQ(outcome_of(SetPins{.unpin = kPin.pin}), Outcome::kDone);
  wait(7s);
  EXPECT_THAT(leader().second.blocked, IsEmpty());
  EXPECT_THAT(lit(4), Contains(circuit(4, 0, 5)));
}

TEST_F(BlockedChanges, AChangeForADeadSwitchIsBlockedAndHoldsUpNoLaterSchedule) {
  simulator_.kill(spine(5));
  EXPECT_EQ(ask_as(901, connect(circuit(5, 8, 9))).outcome, Outcome::kCommitted);
  expect_blocked({SpineId(5), TorId(8), TorId(9)}, "does not answer");
  EXPECT_EQ(outcome_of(connect(circuit(4, 8, 9))), Outcome::kDone);
  EXPECT_EQ(ask_as(901, connect(circuit(5, 8, 9))).outcome, Outcome::kReplaced);
}

TEST_F(BlockedChanges, ANewLeaderLetsNoStepOvertakeAnEarlierOneThatIsBlocked) {
  ApplySchedule apply = connect(circuit(4, 0, 2));
  apply.schedule.steps.push_back({10ms, connect(circuit(5, 8, 9)).schedule.steps[0].stage});
  apply.schedule.steps.push_back({1s, connect(circuit(5, 10, 11)).schedule.steps[0].stage});
  ASSERT_EQ(ask_as(901, apply).outcome, Outcome::kCommitted);
  simulator_.restart(leader().first);
  wait(3s);
  EXPECT_THAT(lit(5), Not(Contains(circuit(5, 10, 11))));
}

TEST_F(BlockedChanges, AForcedScheduleForcesAWaitingPinThatItNames) {
  ASSERT_EQ(ask_as(901, kPin).outcome, Outcome::kCommitted);
  EXPECT_EQ(ask_as(902, connect(kPin.pin[0]), true).outcome, Outcome::kDone);
}

TEST_F(BlockedChanges, ARestoreThatWaitsGivesItsNotesAndSoDoesItsRepeat) {
  ASSERT_EQ(ask_as(901, kPin).outcome, Outcome::kCommitted);
  const Restore restore{end(begin(TakeBackup{})).backup, true};
  ASSERT_EQ(outcome_of(SetPins{.pin = {circuit(5, 8, 9)}}), Outcome::kDone);
  for (const Outcome expected : {Outcome::kCommitted, Outcome::kDone}) {
    const OperatorReply reply = ask_as(902, restore, expected == Outcome::kDone);
    EXPECT_EQ(reply.outcome, expected);
    EXPECT_THAT(reply.text, HasSubstr("ToR 8 to ToR 9"));
  }
}

TEST_F(BlockedChanges, SoDoesAForcedRestore) {
  ASSERT_EQ(ask_as(901, kPin).outcome, Outcome::kCommitted);
  EXPECT_EQ(ask_as(902, Restore{end(begin(TakeBackup{})).backup}, true).outcome, Outcome::kDone);
}

TEST_F(BlockedChanges, ARollbackCancelsAWaitingScheduleBesideAWaitingDrainAndPin) {
  ASSERT_EQ(ask_as(901, SetDrained{{.spine = SpineId(5)}, true}).outcome, Outcome::kCommitted);
  ASSERT_EQ(ask_as(902, kPin).outcome, Outcome::kCommitted);
  ApplySchedule later = connect(circuit(4, 8, 9));
  later.schedule.steps[0].at = 1s;
  const OperatorCall& waiting = begin(later);
  wait(100ms);
  EXPECT_EQ(outcome_of(RollBack{}), Outcome::kDone);
  EXPECT_EQ(end(waiting).outcome, Outcome::kReplaced);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 5)));
  expect_blocked(kTakes, "does not fit");
}

TEST_F(BlockedChanges, ASafeRotorStaysSoUnderANewLeaderThoughAHostDiedBesideAWaitingDrain) {
  ASSERT_EQ(ask_as(901, SetDrained{{.spine = SpineId(3)}, true}, true).outcome, Outcome::kDone);
  ASSERT_EQ(ask_as(902, SetDrained{{.spine = SpineId(5)}, true}).outcome, Outcome::kCommitted);
  simulator_.kill(host(1));
  ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(5)}, false}), Outcome::kDone);
  wait(500ms);
  simulator_.restart(leader().first);
  wait(2s);
  EXPECT_EQ(leader().second.drains.at(0).waits, "");
}

TEST_F(BlockedChanges, ARepeatForcesASchedule) {
  ASSERT_EQ(ask_as(901, connect(circuit(4, 0, 2))).outcome, Outcome::kCommitted);
  EXPECT_EQ(ask_as(901, connect(circuit(4, 0, 2)), true).outcome, Outcome::kDone);
}

TEST_F(BlockedChanges, ForcingOneRequestForcesNoOther) {
  ASSERT_EQ(ask_as(901, SetDrained{{.spine = SpineId(5)}, true}).outcome, Outcome::kCommitted);
  EXPECT_THAT(leader().second.drains.at(0).waits, HasSubstr("from ToR 0 to ToR 5 on spine 5 stays because"));
  EXPECT_EQ(ask_as(902, kPin, true).outcome, Outcome::kDone);
  wait(1s);
  EXPECT_THAT(lit(5), Contains(circuit(5, 0, 5)));
  EXPECT_EQ(ask_as(901, SetDrained{{.spine = SpineId(5)}, true}, true).outcome, Outcome::kDone);
  EXPECT_THAT(lit(5), Not(Contains(circuit(5, 0, 5))));
}

}  // namespace
}  // namespace heliostat::operating
