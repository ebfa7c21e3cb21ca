// What the repeat of a request is told, long after its first client has had an answer or has gone.
#include "control/consensus/disk_format.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

// Spines 2 to 5 are demand-aware.
class LateRepeats : public Operating {
 protected:
  using Body = decltype(OperatorRequest::body);

  static Fabric with_early_snapshots() {
    Fabric fabric = fabric_with(3, 4);
    fabric.consensus.snapshot_every_kib = 16;
    return fabric;
  }
  LateRepeats() : Operating(with_early_snapshots()) {}

  const OperatorCall& begin_as(int id, Body body) {
    return start(OperatorCall(replicas_, {RequestId(id), std::move(body)}, kPatience));
  }
  void begin_and_hang_up(int id, Body body) {
    begin_as(id, std::move(body));
    wait(10ms);
    simulator_.kill({Role::kClient, clients_});
    wait(10ms);
  }
  void restart_replicas() {
    for (const NodeId id : replicas_) simulator_.restart(id);
    wait(2s);
  }
  void drain_and_undrain() {
    const OperatorCall& draining = begin(SetDrained{{.spine = SpineId(2)}, true});
    wait(500ms);
    simulator_.resume(spine(2));
    ASSERT_EQ(end(draining).outcome, Outcome::kDone);
    ASSERT_EQ(outcome_of(SetDrained{{.spine = SpineId(2)}, false}), Outcome::kDone);
  }
  static ApplySchedule keeping_planning() {
    ApplySchedule apply = connect(circuit(2, 0, 1), true);
    apply.pause_planning = false;
    return apply;
  }
};

TEST_F(LateRepeats, AScheduleThatWasHeldAfterItsClientLeftIsDone) {
  simulator_.pause(spine(2));
  begin_and_hang_up(1001, connect(circuit(2, 0, 1), true));
  simulator_.resume(spine(2));
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2), true)), Outcome::kDone);
  restart_replicas();
  EXPECT_EQ(end(begin_as(1001, connect(circuit(2, 0, 1), true))).outcome, Outcome::kDone);
}

// The leader hears the same whether or not the switch had the first circuit for a while.
TEST_F(LateRepeats, AScheduleThatWasUndoneWhileItsSwitchWasUnheardIsReplacedAndSaysNoMore) {
  for (const bool held : {false, true}) {
    const int id = held ? 1001 : 1002;
    const Circuit own = circuit(2, held ? 0 : 4, 1);
    const Circuit later = circuit(2, held ? 0 : 4, held ? 2 : 6);
    for (const NodeId each : replicas_)
      conditions_.cut.insert(held ? std::pair(spine(2), each) : std::pair(each, spine(2)));
    begin_and_hang_up(id, connect(own, true));
    wait(100ms);
    ASSERT_EQ(std::ranges::count(lit(2), own), held ? 1 : 0);
    begin_and_hang_up(id + 10, connect(later, true));
    wait(100ms);
    conditions_.cut.clear();
    wait(1s);
    const OperatorReply repeat = end(begin_as(id, connect(own, true)));
    EXPECT_EQ(repeat.outcome, Outcome::kReplaced);
    EXPECT_EQ(repeat.text, "a later request undid it before the switches were seen to hold it");
    EXPECT_THAT(lit(2), testing::AllOf(testing::Contains(later), testing::Not(testing::Contains(own))));
  }
}

TEST_F(LateRepeats, ALeaderThatCaughtUpFromASnapshotNamesNoEarlierRequestAsTheLast) {
  const auto status_at = [&](NodeId id) {
    return ask<OperatorReply>(id, OperatorRequest{.body = ShowStatus{}});
  };
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  const LogPosition earlier = status_at(replica(0)).committed.position;
  simulator_.pause(replica(2));
  conditions_.side = {replica(2)};
  for (int turn = 0; turn < 1500; ++turn) ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  // Entries that are no requests follow, until a snapshot holds the last one.
  for (int turn = 0; turn < 4000; ++turn)
    ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{.tries_disks = true}});
  conditions_.side.clear();
  simulator_.resume(replica(2));
  wait(2s);
  for (int election = 0; election < 20 && !status_at(replica(2)).status->leading; ++election) {
    for (const int id : {0, 1}) simulator_.restart(replica(id));
    wait(1s);
  }
  ASSERT_TRUE(status_at(replica(2)).status->leading);
  EXPECT_NE(status_at(replica(2)).committed.position, earlier);
}

TEST_F(LateRepeats, RequestsThatWaitedDuringABackupAreDoneInANewLogOnlyOnceTheyAreLit) {
  const Body dark = connect(circuit(2, 0, 1));
  const Body pin = SetPins{.pin = {circuit(2, 4, 5)}};
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, pin)).outcome, Outcome::kCommitted);
  ASSERT_EQ(end(begin_as(1002, dark)).outcome, Outcome::kCommitted);
  const std::string backup = end(begin(TakeBackup{})).backup;
  for (const NodeId id : replicas_) simulator_.cut_power(id);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  restart_replicas();
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  ASSERT_EQ(outcome_of(Restore{backup}), Outcome::kDone);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  EXPECT_NE(end(begin_as(1002, dark)).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, pin)).outcome, Outcome::kCommitted);
  simulator_.restart(spine(2));
  EXPECT_EQ(end(begin_as(1001, pin)).outcome, Outcome::kDone);
  EXPECT_THAT(lit(2), testing::Contains(circuit(2, 4, 5)));
}

TEST_F(LateRepeats, AScheduleThatWaitedDuringABackupWaitsForItsRestoreAndThenStaysDone) {
  const Body schedule = connect(circuit(2, 0, 1));
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kCommitted);
  const std::string backup = end(begin(TakeBackup{})).backup;
  simulator_.restart(spine(2));
  ASSERT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kDone);
  for (const NodeId id : replicas_) simulator_.cut_power(id);
  for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
  restart_replicas();
  ASSERT_EQ(force_resume(), "");
  wait(2s);
  ASSERT_EQ(outcome_of(Restore{backup}), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kCommitted);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2))), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kDone);
}

class RestoredRepeats : public LateRepeats {
 protected:
  std::string backup() { return end(begin(TakeBackup{})).backup; }
  void lose_every_log() {
    for (const NodeId id : replicas_) simulator_.cut_power(id);
    for (const NodeId id : replicas_) simulator_.replace_disk(id, {});
    restart_replicas();
    ASSERT_EQ(force_resume(), "");
    wait(2s);
  }
  void restore_in_a_new_log(const std::string& saved) {
    lose_every_log();
    ASSERT_EQ(outcome_of(Restore{saved}), Outcome::kDone);
    ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
    wait(1s);
  }
};

TEST_F(RestoredRepeats, APinThatCommittedAndNeverLitIsNotDone) {
  const Body pin = SetPins{.pin = {circuit(2, 0, 1)}};
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, pin)).outcome, Outcome::kCommitted);
  const std::string saved = backup();
  simulator_.restart(spine(2));
  ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 0, 1)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2))), Outcome::kDone);
  lose_every_log();
  ASSERT_EQ(outcome_of(Restore{saved}), Outcome::kDone);
  simulator_.pause(spine(2));
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(100ms);
  ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 0, 1)}}), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, pin)).outcome, Outcome::kReplaced);
}

TEST_F(RestoredRepeats, TheRestoreOfAnotherBackupDoesNotFinishARequest) {
  const Body schedule = connect(circuit(2, 0, 1));
  ASSERT_EQ(outcome_of(connect(circuit(3, 4, 5))), Outcome::kDone);
  const std::string early = backup();
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kCommitted);
  restore_in_a_new_log(backup());
  begin(Restore{.backup = early, .undo_later = true});
  wait(1s);
  simulator_.restart(spine(2));
  wait(2s);
  ASSERT_THAT(lit(2), testing::IsEmpty());
  EXPECT_EQ(end(begin_as(1001, schedule)).outcome, Outcome::kReplaced);
}

TEST_F(RestoredRepeats, EachRequestEndsByItsOwnCircuitsUnderAnyLeader) {
  const Body comes_back = connect(circuit(2, 0, 1), true);
  const Body stays_dark = SetPins{.pin = {circuit(3, 0, 1)}};
  for (const int id : {2, 3}) simulator_.kill(spine(id));
  ASSERT_EQ(end(begin_as(1001, comes_back)).outcome, Outcome::kCommitted);
  ASSERT_EQ(end(begin_as(1002, stays_dark)).outcome, Outcome::kCommitted);
  const std::string saved = backup();
  simulator_.restart(spine(2));
  ASSERT_EQ(end(begin_as(1001, comes_back)).outcome, Outcome::kDone);
  lose_every_log();
  ASSERT_EQ(outcome_of(Restore{saved}), Outcome::kDone);
  restart_replicas();
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2))), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, comes_back)).outcome, Outcome::kDone);
  EXPECT_EQ(end(begin_as(1002, stays_dark)).outcome, Outcome::kCommitted);
}

TEST_F(RestoredRepeats, ARollbackThatWaitedDuringABackupIsDoneOnceItsCircuitsAreLit) {
  for (const int dst : {1, 2}) ASSERT_EQ(outcome_of(connect(circuit(2, 0, dst))), Outcome::kDone);
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kCommitted);
  restore_in_a_new_log(backup());
  EXPECT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kCommitted);
  simulator_.restart(spine(2));
  wait(2s);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 3))), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kDone);
}

TEST_F(RestoredRepeats, ARollbackIsNotDoneIfAnotherRestoreKeepsWhatItWouldRemove) {
  ASSERT_EQ(outcome_of(connect(circuit(3, 4, 5))), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  const std::string early = backup();
  simulator_.kill(spine(3));
  ASSERT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kCommitted);
  const std::string late = backup();
  lose_every_log();
  ASSERT_EQ(outcome_of(Restore{late}), Outcome::kDone);
  ASSERT_EQ(outcome_of(Restore{.backup = early, .undo_later = true}), Outcome::kDone);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  simulator_.restart(spine(3));
  wait(2s);
  ASSERT_THAT(lit(2), testing::ElementsAre(circuit(2, 0, 1)));
  EXPECT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kReplaced);
}

TEST_F(RestoredRepeats, ARollbackIsDoneThoughAJobHoldsOneOfItsEmptyPorts) {
  for (const int dst : {1, 2}) ASSERT_EQ(outcome_of(connect(circuit(2, 0, dst))), Outcome::kDone);
  ASSERT_EQ(outcome_of(Reserve{"job", {{TorId(6), TorId(7), gbps(200)}}, 0, 1h}), Outcome::kDone);
  simulator_.kill(spine(2));
  ASSERT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kCommitted);
  restore_in_a_new_log(backup());
  simulator_.restart(spine(2));
  wait(2s);
  EXPECT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kDone);
}

TEST_F(RestoredRepeats, ARollbackEndsThoughItsClientLeavesAfterTheRestore) {
  for (const int dst : {1, 2}) ASSERT_EQ(outcome_of(connect(circuit(2, 0, dst))), Outcome::kDone);
  simulator_.pause(spine(2));
  begin_as(1001, RollBack{});
  const NodeId client{Role::kClient, clients_};
  wait(20ms);
  begin(Restore{backup()});
  wait(20ms);
  simulator_.kill(client);
  simulator_.resume(spine(2));
  wait(2s);
  EXPECT_EQ(end(begin_as(1001, RollBack{})).outcome, Outcome::kDone);
}

TEST_F(RestoredRepeats, ARestoreThatWasDoneDuringTheHaltStaysDone) {
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
  const Body restore = Restore{backup()};
  lose_every_log();
  ASSERT_EQ(end(begin_as(1001, restore)).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  wait(1s);
  ASSERT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, restore)).outcome, Outcome::kDone);
}

TEST_F(LateRepeats, APinThatWasHeldAfterItsClientLeftIsDone) {
  simulator_.pause(spine(2));
  begin_and_hang_up(1001, SetPins{.pin = {circuit(2, 0, 1)}});
  simulator_.resume(spine(2));
  wait(1s);
  ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(2, 0, 1)}}), Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2), true)), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, SetPins{.pin = {circuit(2, 0, 1)}})).outcome, Outcome::kDone);
}

TEST_F(LateRepeats, AChangeOfMembersThatEndedAfterItsClientAndItsLeaderLeftIsDone) {
  start_controllers(4);
  wait(2s);
  for (const bool add : {true, false}) {
    const ChangeMembers change{ReplicaId(3), add};
    const int id = add ? 1001 : 1002;
    if (!add) {
      ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(3), true}), Outcome::kDone);
    }
    for (const NodeId each : replicas_) {
      for (const NodeId other : replicas_) conditions_.slow[{each, other}] = 2ms;
    }
    const auto records = [&] { return end(begin(ShowAccess{})).access.value().history.size(); };
    const std::size_t before = records();
    begin_as(id, change);
    wait(7ms);
    simulator_.kill({Role::kClient, clients_});
    wait(2s);
    ASSERT_EQ(records(), before + 1);
    restart_replicas();
    ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(3), !add}), Outcome::kDone);
    EXPECT_EQ(end(begin_as(id, change)).outcome, Outcome::kDone) << add;
  }
}

TEST_F(LateRepeats, AChangeOfMembersThatTheHistoryNoLongerListsIsDoneToo) {
  start_controllers(4);
  wait(2s);
  for (const NodeId each : replicas_) {
    for (const NodeId other : replicas_) conditions_.slow[{each, other}] = 2ms;
  }
  const ChangeMembers add{ReplicaId(3), true};
  begin_as(9001, add);
  wait(7ms);
  simulator_.kill({Role::kClient, clients_});
  wait(2s);
  for (int request = 0; request < 520; ++request) ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  ASSERT_EQ(outcome_of(ChangeMembers{ReplicaId(3), false}), Outcome::kDone);
  EXPECT_EQ(end(begin_as(9001, add)).outcome, Outcome::kDone);
}

TEST_F(LateRepeats, RequestsWhoseClientsLeftKeepNoOtherOut) {
  simulator_.kill(spine(2));
  for (int id = 1001; id < 1100; ++id) begin_and_hang_up(id, SetPins{.pin = {circuit(2, 0, 1)}});
  EXPECT_EQ(outcome_of(SetPins{.pin = {circuit(3, 0, 1)}}), Outcome::kDone);
}

TEST_F(LateRepeats, OneThatADrainUndidStaysReplacedThoughItKeptPlanning) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  simulator_.pause(spine(2));
  const OperatorCall& applying = begin_as(1001, keeping_planning());
  wait(10ms);
  drain_and_undrain();
  ASSERT_EQ(end(applying).outcome, Outcome::kReplaced);
  restart_replicas();
  EXPECT_EQ(end(begin_as(1001, keeping_planning())).outcome, Outcome::kReplaced);
  ASSERT_EQ(outcome_of(connect(circuit(3, 0, 2), true)), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, keeping_planning())).outcome, Outcome::kReplaced);
}

TEST_F(LateRepeats, OneThatADrainUndidAfterItsClientLeftIsReplaced) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  simulator_.pause(spine(2));
  begin_and_hang_up(1001, keeping_planning());
  drain_and_undrain();
  EXPECT_EQ(end(begin_as(1001, keeping_planning())).outcome, Outcome::kReplaced);
}

TEST_F(LateRepeats, OneThatWasHeldAfterItsClientAndItsLeaderLeftIsDone) {
  simulator_.kill(spine(2));
  begin_and_hang_up(1001, connect(circuit(2, 0, 1), true));
  simulator_.restart(spine(2));
  restart_replicas();
  ASSERT_THAT(lit(2), testing::ElementsAre(circuit(2, 0, 1)));
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 2), true)), Outcome::kDone);
  EXPECT_EQ(end(begin_as(1001, connect(circuit(2, 0, 1), true))).outcome, Outcome::kDone);
}

TEST_F(LateRepeats, OneThatADrainUndidAfterItsClientAndItsLeaderLeftIsReplaced) {
  ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
  simulator_.pause(spine(2));
  begin_and_hang_up(1001, keeping_planning());
  restart_replicas();
  drain_and_undrain();
  EXPECT_EQ(end(begin_as(1001, keeping_planning())).outcome, Outcome::kReplaced);
}

// The parameter is whether the switch wakes before the request is undone.
class InheritedRequest : public LateRepeats, public testing::WithParamInterface<bool> {
 protected:
  // The next leader knows of the request only from a snapshot.
  void hand_over_and_undo(const Body& request, const std::vector<Body>& undoing) {
    begin_as(1001, request);
    wait(500ms);
    simulator_.kill({Role::kClient, clients_});
    force_snapshots();
    restart_replicas();
    if (GetParam()) simulator_.resume(spine(2));
    wait(2s);
    for (const Body& body : undoing) {
      begin(body);
      wait(500ms);
    }
    if (!GetParam()) simulator_.resume(spine(2));
    wait(2s);
    EXPECT_EQ(end(begin_as(1001, request)).outcome, GetParam() ? Outcome::kDone : Outcome::kReplaced);
  }
  void force_snapshots() {
    const auto snapshots = [&] {
      std::vector<std::string> all;
      all.reserve(replicas_.size());
      for (const NodeId id : replicas_) all.push_back(DiskImage(simulator_.disk(id))[kSnapshotFile]);
      return all;
    };
    const std::vector<std::string> before = snapshots();
    for (int tries = 0; std::ranges::find_first_of(before, snapshots()) != before.end(); ++tries) {
      ASSERT_LT(tries, 1000);
      ASSERT_EQ(outcome_of(SetPins{.unpin = {circuit(5, 6, 7)}}), Outcome::kDone);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(HeldOrNot, InheritedRequest, testing::Bool());

TEST_P(InheritedRequest, AScheduleInParts) {
  ApplySchedule apply = connect(circuit(2, 0, 1), true);
  apply.schedule.steps.resize(2000);
  apply.schedule.steps.back().stage.changes = {{SpineId(3), TorId(0), TorId(1)}};
  simulator_.pause(spine(2));
  wait(4s);
  hand_over_and_undo(apply, {connect(circuit(2, 0, 2), true)});
}

TEST_P(InheritedRequest, APin) {
  simulator_.pause(spine(2));
  hand_over_and_undo(SetPins{.pin = {circuit(2, 0, 1)}},
                     {SetPins{.unpin = {circuit(2, 0, 1)}}, connect(circuit(2, 0, 2), true)});
}

TEST_P(InheritedRequest, APause) {
  simulator_.pause(spine(2));
  begin_and_hang_up(1000, keeping_planning());
  hand_over_and_undo(SetPaused{true}, {SetPaused{false}});
}

TEST_P(InheritedRequest, ARollback) {
  for (const int dst : {1, 2}) ASSERT_EQ(outcome_of(connect(circuit(2, 0, dst))), Outcome::kDone);
  simulator_.pause(spine(2));
  hand_over_and_undo(RollBack{}, {connect(circuit(2, 0, 3), true)});
}

}  // namespace
}  // namespace heliostat::operating
