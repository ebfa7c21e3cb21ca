// Every replica is put back from a copy, and so uses its terms and indexes a second time.
#include "control/controller/requests/backup_format.h"
#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Copies : public Operating {
 protected:
  using Disks = std::map<int, DiskImage>;

  Disks disks() {
    Disks all;
    for (const int id : {0, 1, 2}) all[id] = simulator_.disk(replica(id));
    return all;
  }
  void reboot(const Disks& with) {
    for (const auto& [id, disk] : with) {
      simulator_.cut_power(replica(id));
      simulator_.replace_disk(replica(id), disk);
    }
    for (const int id : with | std::views::keys) simulator_.restart(replica(id));
    wait(1s);
  }
  void toggle_planning(int times) {
    for (int turn = 0; turn < times; ++turn) ASSERT_EQ(outcome_of(SetPaused{turn % 2 == 0}), Outcome::kDone);
  }
  ControllerStatus status_of(int id) {
    return ask<OperatorReply>(replica(id), OperatorRequest{.body = ShowStatus{}}).status.value();
  }
  // Returns the disks of a history with so many power cuts. The one that replaces it has a pin.
  Disks abandon_a_history(int power_cuts) {
    const Disks copies = disks();
    for (int cut = 0; cut < power_cuts; ++cut) reboot(disks());
    if (power_cuts == 0) {
      for (int election = 0; election < 3; ++election, wait(500ms)) {
        for (const NodeId id : replicas_) simulator_.restart(id);
      }
    }
    toggle_planning(4);
    Disks abandoned = disks();
    reboot(copies);
    EXPECT_EQ(outcome_of(SetPins{{circuit(2, 0, 1)}}), Outcome::kDone);
    toggle_planning(6);
    return abandoned;
  }
  void expect_all_to_have_the_pin() {
    EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
    for (const int id : {0, 1, 2}) EXPECT_EQ(status_of(id).pins, 1) << id;
  }
};

class AbandonedDisk : public Copies, public testing::WithParamInterface<int> {};

TEST_P(AbandonedDisk, IsCaughtUpByTheLeader) {
  reboot({{2, abandon_a_history(GetParam()).at(2)}});
  expect_all_to_have_the_pin();
}

TEST_P(AbandonedDisk, IsOutvotedAfterAPowerCut) {
  const Disks abandoned = abandon_a_history(GetParam());
  Disks mixed = disks();
  mixed[0] = abandoned.at(0);
  reboot(mixed);
  expect_all_to_have_the_pin();
}

INSTANTIATE_TEST_SUITE_P(AfterPowerCuts, AbandonedDisk, testing::Values(0, 1, 3, Branches::kMostKept));

TEST_F(Copies, AnAbandonedDiskWithTooManyBranchesToCompareIsNotElected) {
  const Disks abandoned = abandon_a_history(Branches::kMostKept + 1);
  Disks mixed = disks();
  mixed[0] = abandoned.at(0);
  reboot(mixed);
  EXPECT_THAT(status_of(1).refusal, HasSubstr("different histories"));
  reboot({{0, {}}});
  reboot({{0, abandoned.at(0)}});
  expect_all_to_have_the_pin();
}

TEST_F(Copies, ADiskFromBeforeEveryListedBranchIsCaughtUp) {
  const Disks abandoned = abandon_a_history(1);
  for (std::size_t cut = 0; cut < Branches::kMostKept; ++cut) reboot(disks());
  reboot({{2, abandoned.at(2)}});
  expect_all_to_have_the_pin();
}

TEST_F(Copies, WithOneDiskOfEachHistoryTheOperatorMustChoose) {
  const Disks abandoned = abandon_a_history(2);
  reboot({{0, abandoned.at(0)}, {1, disks().at(1)}, {2, {}}});
  EXPECT_EQ(outcome_of(SetPaused{true}), Outcome::kRefused);
  EXPECT_THAT(status_of(1).refusal, HasSubstr("different histories"));
  reboot({{0, {}}});
  ASSERT_EQ(force_resume(), "");
  wait(1s);
  expect_all_to_have_the_pin();
}

TEST_F(Copies, ASwitchThatAnswersLateWithALostEpochCausesAHalt) {
  const Disks copies = disks();
  reboot(copies);
  ASSERT_EQ(outcome_of(connect(circuit(2, 0, 5))), Outcome::kDone);
  conditions_.side = {spine(2)};
  reboot(copies);
  for (const int dst : {3, 4}) ASSERT_EQ(outcome_of(connect(circuit(3, 2, dst))), Outcome::kDone);
  conditions_.side.clear();
  wait(1s);
  EXPECT_THAT(status_of(0).refusal, HasSubstr("halted"));
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  ASSERT_EQ(outcome_of(SetPins{{circuit(2, 1, 2)}}), Outcome::kDone);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 1, 2)));
}

// The parameter says whether another request follows the schedule.
class CopiedMidway : public Copies, public testing::WithParamInterface<bool> {};

TEST_P(CopiedMidway, TheNewestBackupRestoresAndItsScheduleStaysDone) {
  ApplySchedule apply = connect(circuit(2, 0, 1));
  apply.schedule.steps.push_back(connect(circuit(2, 2, 3)).schedule.steps.front());
  apply.schedule.steps.back().at = 2s;
  const OperatorCall call(replicas_, {RequestId(9001), apply}, 10s);
  const OperatorCall& first = start(call);
  wait(500ms);
  const Disks copies = disks();
  ASSERT_EQ(end(first).outcome, Outcome::kDone);
  if (GetParam()) {
    ASSERT_EQ(outcome_of(SetPins{{circuit(3, 4, 5)}}), Outcome::kDone);
  }
  const std::string newest = end(begin(TakeBackup{})).backup;
  reboot(copies);
  ASSERT_THAT(status_of(0).refusal, HasSubstr("halted"));
  const OperatorReply restored = end(begin(Restore{newest}));
  ASSERT_EQ(restored.outcome, Outcome::kDone) << restored.text;
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  EXPECT_EQ(end(start(call)).outcome, Outcome::kDone);
  wait(1s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
}

TEST_F(Copies, ABackupThatWasRestoredOverARunningScheduleMayBeReplaced) {
  ApplySchedule apply = connect(circuit(2, 0, 1));
  apply.schedule.steps.push_back(connect(circuit(2, 2, 3)).schedule.steps.front());
  apply.schedule.steps.back().at = 2s;
  const OperatorCall& running = begin(apply);
  wait(500ms);
  const Disks old = {{0, simulator_.disk(replica(0))}, {1, {}}, {2, {}}};
  ASSERT_EQ(end(running).outcome, Outcome::kDone);
  const std::string nightly = end(begin(TakeBackup{})).backup;
  reboot(old);
  ASSERT_EQ(force_resume(), "");
  wait(1s);
  ASSERT_EQ(outcome_of(Restore{nightly}), Outcome::kDone);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  const std::string next = end(begin(TakeBackup{})).backup;
  EXPECT_TRUE(check_replacement(decode_backup(nightly).value(), decode_backup(next).value()));
}

TEST_F(Copies, ABackupOfAnotherRunOfAScheduleDoesNotFinishThisOne) {
  ApplySchedule apply = connect(circuit(2, 0, 1));
  apply.schedule.steps.push_back(connect(circuit(2, 2, 3)).schedule.steps.front());
  apply.schedule.steps.back().at = 2s;
  const OperatorCall call(replicas_, {RequestId(9001), apply}, 10s);
  const Disks copies = disks();
  ASSERT_EQ(end(start(call)).outcome, Outcome::kDone);
  ASSERT_EQ(outcome_of(connect(circuit(2, 2, 4))), Outcome::kDone);
  const std::string other = end(begin(TakeBackup{})).backup;
  reboot(copies);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  const OperatorCall& again = start(call);
  wait(500ms);
  ASSERT_EQ(outcome_of(Restore{.backup = other, .undo_later = true}), Outcome::kDone);
  EXPECT_EQ(end(again).outcome, Outcome::kReplaced);
}

INSTANTIATE_TEST_SUITE_P(Later, CopiedMidway, testing::Bool());

// The copies are from the middle of a schedule. The parameter counts the requests between its end and the
// backup.
class UsedBeforeTheRestore : public Copies, public testing::WithParamInterface<int> {
 protected:
  static ApplySchedule two_steps() {
    ApplySchedule apply = connect(circuit(2, 0, 1));
    apply.schedule.steps.push_back(connect(circuit(2, 2, 3)).schedule.steps.front());
    apply.schedule.steps.back().at = 5s;
    return apply;
  }
  void SetUp() override {
    const OperatorCall& first = start(call_);
    wait(500ms);
    const Disks copies = disks();
    ASSERT_EQ(end(first).outcome, Outcome::kDone);
    for (int later = 0; later < GetParam(); ++later) ASSERT_EQ(outcome_of(SetPaused{true}), Outcome::kDone);
    nightly_ = end(begin(TakeBackup{})).backup;
    reboot(copies);
    ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  }
  bool may_replace_the_backup() {
    const std::string next = end(begin(TakeBackup{})).backup;
    return check_replacement(decode_backup(nightly_).value(), decode_backup(next).value()).has_value();
  }
  void expect_a_restore_to_finish_the_schedule() {
    EXPECT_FALSE(may_replace_the_backup());
    ASSERT_EQ(outcome_of(Restore{.backup = nightly_, .undo_later = true}), Outcome::kDone);
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 2, 3)));
    EXPECT_EQ(end(start(call_)).outcome, Outcome::kDone);
    EXPECT_TRUE(may_replace_the_backup());
  }

  const OperatorCall call_{replicas_, {RequestId(9001), two_steps()}, 10s};
  std::string nightly_;
};
INSTANTIATE_TEST_SUITE_P(LaterRequests, UsedBeforeTheRestore,
                         testing::Values(0, 3, RequestHistory::kMostRecords + 1));

TEST_P(UsedBeforeTheRestore, TheScheduleStillRuns) { expect_a_restore_to_finish_the_schedule(); }

TEST_P(UsedBeforeTheRestore, TheScheduleWasCancelled) {
  ASSERT_EQ(outcome_of(ApplySchedule{}), Outcome::kDone);
  expect_a_restore_to_finish_the_schedule();
}

TEST_F(Copies, ABackupOfAnotherRunOfAScheduleDoesNotFinishThisOneLaterAndMayBeReplaced) {
  ApplySchedule apply = connect(circuit(2, 0, 1));
  apply.schedule.steps.front().at = 2s;
  const OperatorCall call(replicas_, {RequestId(9001), apply}, 10s);
  const Disks copies = disks();
  ASSERT_EQ(end(start(call)).outcome, Outcome::kDone);
  const std::string other = end(begin(TakeBackup{})).backup;
  reboot(copies);
  ASSERT_EQ(outcome_of(ClearHalt{}), Outcome::kDone);
  start(call);
  wait(500ms);
  for (int time = 0; time < 2; ++time) {
    ASSERT_EQ(outcome_of(Restore{.backup = other, .undo_later = true}), Outcome::kDone);
    EXPECT_EQ(end(start(call)).outcome, Outcome::kReplaced);
    const std::string next = end(begin(TakeBackup{})).backup;
    EXPECT_TRUE(check_replacement(decode_backup(other).value(), decode_backup(next).value()));
  }
}

TEST_F(Copies, AnAbandonedDiskDoesNotCallALostRequestCommitted) {
  const Disks copies = disks();
  const OperatorRequest pin{RequestId(9001), SetPins{{circuit(2, 0, 1)}}};
  ASSERT_EQ(end(start(OperatorCall(replicas_, pin, kPatience))).outcome, Outcome::kDone);
  const Disks abandoned = disks();
  reboot(copies);
  // It learns what had committed from the others, whose leader reaches no switch.
  conditions_.side = {spine(2), spine(3)};
  reboot(abandoned);
  for (const int id : {0, 1}) simulator_.kill(replica(id));
  wait(1s);
  EXPECT_EQ(end(start(OperatorCall(replicas_, pin, kPatience, true))).outcome, Outcome::kUnknown);
}

}  // namespace
}  // namespace heliostat::operating
