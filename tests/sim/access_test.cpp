// The history of requests, credentials, rollbacks and backups, on a whole cluster in virtual time.

#include "sim/operating.h"

namespace heliostat::operating {
namespace {

using enum ChangeCredential::Action;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Access : public Operating {
 protected:
  static Requester holder(std::uint8_t key) { return {Credential::kOperator, {key}}; }

  OperatorReply call(decltype(OperatorRequest::body) body, Requester by = {}, RequestId id = {}) {
    if (id == RequestId()) id = RequestId(1000 + clients_);
    return end(start(OperatorCall(replicas_, {id, std::move(body), by}, kPatience)));
  }
  void must(decltype(OperatorRequest::body) body, Requester by = {}) {
    const OperatorReply reply = call(std::move(body), by);
    ASSERT_EQ(reply.outcome, Outcome::kDone) << reply.text;
  }
  void issue(const std::string& name, std::uint8_t key) {
    must(ChangeCredential{kIssue, name, Credential::kOperator, holder(key).key});
  }
  AccessView view() { return call(ShowAccess{}, {Credential::kViewer}).access.value(); }
  std::vector<std::string> history() {
    std::vector<std::string> lines;
    for (const RequestRecord& record : view().history)
      lines.push_back(fmt::format("{} {}: {}", record.number, record.by, record.what));
    return lines;
  }
  void restart_replicas(bool with_empty_disks = false) {
    for (const NodeId id : replicas_) {
      if (with_empty_disks) simulator_.replace_disk(id, {});
    }
    for (const NodeId id : replicas_) simulator_.restart(id);
    if (with_empty_disks) {
      ASSERT_EQ(force_resume(), "");
    }
    wait(2s);
  }
};

TEST_F(Access, TheHistoryHasEachChangeOnceAndNoRefusal) {
  issue("ana", 1);
  for (int repeat = 0; repeat < 2; ++repeat)
    EXPECT_EQ(call(SetPins{.pin = {circuit(2, 0, 1)}}, holder(1), RequestId(7)).outcome, Outcome::kDone);
  EXPECT_EQ(call(connect(circuit(2, 0, 5)), holder(1)).outcome, Outcome::kInvalid);
  restart_replicas();
  must(SetPaused{true});
  EXPECT_THAT(history(), ElementsAre("1 operator: credential issue ana --kind operator",
                                     "2 ana: schedule pin 2 0 1", "3 operator: schedule pause"));
}

TEST_F(Access, TheHistoryIsBounded) {
  for (int request = 0; request < 520; ++request) must(SetPaused{request % 2 == 0});
  const AccessView seen = view();
  ASSERT_EQ(seen.history.size(), 512);
  EXPECT_EQ(seen.history.front().number, 9);
}

TEST_F(Access, TheLeaderRefusesWhatAnotherReplicaLetsInWithARevokedCredential) {
  issue("ana", 1);
  must(ChangeCredential{kRotate, "ana", {}, holder(2).key}, holder(1));
  EXPECT_EQ(call(SetPaused{true}, holder(1)).outcome, Outcome::kRefused);
  must(ChangeCredential{kRevoke, "operator"}, holder(2));
  restart_replicas();
  EXPECT_THAT(call(SetPaused{true}).text, HasSubstr("revoked"));
  EXPECT_THAT(call(ChangeCredential{kRevoke, "ana"}, holder(2)).text, HasSubstr("last operator"));
  EXPECT_FALSE(ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{}}).status.value().paused);
}

TEST_F(Access, WaitingRequestsKeepOutNeitherOthersNorACancel) {
  issue("bot", 1);
  simulator_.pause(spine(2));
  for (int number = 0; number < 64; ++number) {
    start(
        OperatorCall(replicas_, {RequestId(1 + number), SetPins{.pin = {circuit(2, 0, 1)}}, holder(1)}, 1h));
    wait(20ms);
  }
  EXPECT_THAT(call(SetPaused{false}, holder(1)).text, HasSubstr("still open"));
  must(SetPaused{false});
  must(ShowWiring{}, holder(1));
  must(ApplySchedule{}, holder(1));
  must(SetDrained{{.spine = SpineId(0)}, false}, holder(1));
  must(ChangeMembers{ReplicaId(4), false}, holder(1));
  must(SetPins{.unpin = {circuit(2, 0, 1)}}, holder(1));
  must(ChangeCredential{kRevoke, "bot"}, holder(1));
}

TEST_F(Access, ADeposedLeaderThatIsFullDoesNotRefuseTheRepeatOfACommittedRequest) {
  ASSERT_TRUE(ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{}}).status.value().leading);
  simulator_.pause(spine(2));
  for (int number = 0; number < 64; ++number) {
    const SetPins pins{.pin = {circuit(2, 0, 1)}};
    start(OperatorCall({replica(0)}, {RequestId(1 + number), pins, Requester()}, 1h));
    wait(20ms);
  }
  ASSERT_THAT(call(SetPaused{true}).text, HasSubstr("still open"));
  simulator_.pause(replica(0));
  conditions_.side = {replica(0)};
  conditions_.from_switches = true;
  simulator_.resume(spine(2));
  wait(1s);
  const OperatorRequest request{RequestId(500), SetPaused{true}, Requester()};
  ASSERT_EQ(end(start(OperatorCall(replicas_, request, 1s))).outcome, Outcome::kDone);
  const OperatorCall& repeat = start(OperatorCall({replica(0)}, request, 1s, true));
  wait(210ms);
  simulator_.resume(replica(0));
  EXPECT_EQ(end(repeat).outcome, Outcome::kUnknown);
}

TEST_F(Access, ARevokedFormerVoterCannotBeAddedAndGrowthWaitsUntilItsDiskIsDestroyed) {
  simulator_.kill(replica(2));
  start_controllers(6);
  wait(2s);
  must(ChangeMembers{ReplicaId(2), false});
  EXPECT_THAT(call(ChangeCredential{kRevoke, "controller:2"}).text, HasSubstr("cluster clone"));
  EXPECT_EQ(call(ChangeMembers{ReplicaId(2), true}).outcome, Outcome::kInvalid);
  for (const int id : {3, 4}) must(ChangeMembers{ReplicaId(id), true});
  const OperatorReply fifth = call(ChangeMembers{ReplicaId(5), true});
  EXPECT_THAT(fifth.text, HasSubstr("cluster clone"));
  EXPECT_EQ(fifth.outcome, Outcome::kRefused);
  EXPECT_EQ(call(ChangeMembers{.replica = ReplicaId(1), .destroyed = true}).outcome, Outcome::kInvalid);
  must(ChangeMembers{.replica = ReplicaId(2), .destroyed = true});
  must(ChangeMembers{ReplicaId(5), true});
}

TEST_F(Access, BadChangesOfCredentialsAreInvalid) {
  issue("ana", 1);
  for (const ChangeCredential& change :
       std::vector<ChangeCredential>{{kIssue, "ana", Credential::kViewer, {2}},
                                     {kIssue, "bo", Credential::kViewer, {1}},
                                     {kIssue, "bo", Credential::kViewer},
                                     {kIssue, "two\nlines", Credential::kViewer, {2}},
                                     {kRotate, "bo", {}, {2}},
                                     {kRevoke, "controller:1"}}) {
    EXPECT_EQ(call(change).outcome, Outcome::kInvalid) << change.name;
  }
  EXPECT_EQ(view().keyring.changes, 1);
}

TEST_F(Access, ARollbackRemovesLaterCircuitsAndCanBeRolledBackByItsNumber) {
  EXPECT_EQ(call(RollBack{}).outcome, Outcome::kInvalid);
  must(connect(circuit(2, 0, 1)));
  must(connect(circuit(2, 0, 5)));
  must(connect(circuit(3, 2, 3)));
  restart_replicas();
  must(RollBack{2});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  EXPECT_THAT(lit(3), IsEmpty());
  must(RollBack{4});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 5)));
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 2, 3)));
  must(SetPins{.pin = {circuit(3, 2, 3)}});
  EXPECT_THAT(call(RollBack{2}).text, HasSubstr("pinned"));
}

TEST_F(Access, ARollbackPassesOverCancelsAndRepeats) {
  must(connect(circuit(2, 0, 1)));
  ApplySchedule bad = connect(circuit(2, 0, 5));
  bad.schedule.steps.push_back({.at = 1h, .stage = {{{SpineId(3), TorId(2), TorId(3)}}}});
  for (int repeat = 0; repeat < 10; ++repeat) {
    begin(bad);
    wait(200ms);
    ASSERT_THAT(lit(2), ElementsAre(circuit(2, 0, 5)));
    if (repeat % 3 == 0) must(ApplySchedule{});
    if (repeat == 4) restart_replicas();
  }
  must(RollBack{});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Access, TheSameScheduleAfterOtherChangesIsNoRepeat) {
  must(connect(circuit(2, 0, 1)));
  must(SetPins{.pin = {circuit(2, 0, 5)}});
  must(SetPins{.unpin = {circuit(2, 0, 5)}});
  must(connect(circuit(2, 0, 1)));
  must(RollBack{});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 5)));
}

TEST_F(Access, ARequestThatMovesNothingDoesNotHideARepeat) {
  must(SetPins{.pin = {circuit(3, 2, 3)}});
  must(connect(circuit(2, 0, 1)));
  must(connect(circuit(2, 0, 5)));
  must(SetPins{.unpin = {circuit(3, 2, 3)}});
  must(connect(circuit(2, 0, 5)));
  must(RollBack{});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
}

TEST_F(Access, ARestoreThatKeepsPlanningIsNoRepeatADayLater) {
  const std::string backup = call(TakeBackup{}).backup;
  must(connect(circuit(2, 0, 5)));
  must(Restore{backup, true});
  for (const NodeId id : replicas_) {
    impostors_[id] = [=, this](Boot boot) {
      boot.date = [this] { return simulator_.now() + 24h; };
      return make_node(site_, id, boot);
    };
  }
  restart_replicas();
  ASSERT_THAT(lit(2), IsEmpty());
  must(Restore{backup, true});
  must(RollBack{});
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(Access, AJobThatKeepsPlanningEveryFewMinutesIsNotOneLongRepeat) {
  const std::string backup = call(TakeBackup{}).backup;
  must(connect(circuit(2, 0, 5)));
  for (const Duration later : {0min, 4min, 8min, 12min, 16min}) {
    for (const NodeId id : replicas_) {
      impostors_[id] = [=, this](Boot boot) {
        boot.date = [=, this] { return simulator_.now() + later; };
        return make_node(site_, id, boot);
      };
    }
    restart_replicas();
    must(Restore{backup, true});
  }
  must(RollBack{});
  EXPECT_THAT(lit(2), IsEmpty());
}

TEST_F(Access, ARollbackIsSafeToRepeat) {
  must(connect(circuit(2, 0, 1)));
  must(connect(circuit(2, 0, 5)));
  for (int repeat = 0; repeat < 2; ++repeat) {
    must(RollBack{});
    EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  }
}

TEST_F(Access, ARestoreUndoesLaterRequestsOnlyWhenToldToAndNeverARevocation) {
  issue("ana", 1);
  must(connect(circuit(2, 0, 1)));
  const std::string backup = call(TakeBackup{}).backup;
  must(SetPins{.pin = {circuit(2, 0, 5)}});
  must(ChangeCredential{kRevoke, "ana"});

  const OperatorReply refusal = call(Restore{backup});
  EXPECT_EQ(refusal.outcome, Outcome::kInvalid);
  EXPECT_THAT(refusal.text, HasSubstr("credential revoke ana"));
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 5)));
  EXPECT_EQ(call(Restore{backup.substr(0, 40), true}).outcome, Outcome::kInvalid);

  must(Restore{backup, true});
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  EXPECT_THAT(call(ShowWiring{}).wiring.value().pins, IsEmpty());
  EXPECT_EQ(call(SetPaused{false}, holder(1)).outcome, Outcome::kRefused);
  EXPECT_EQ(history().size(), 5);
}

// Ana's first token is only in the backup. The new log gives her another.
class ReissuedName : public Access {
 protected:
  ReissuedName() {
    issue("ana", 1);
    issue("bo", 3);
    restore_ = {call(TakeBackup{}).backup, true};
    restart_replicas(true);
    issue("ana", 2);
  }
  bool works(std::uint8_t key) {
    return call(ShowAccess{}).access.value().keyring.find(holder(key)) != nullptr;
  }

  Restore restore_;
};

TEST_F(ReissuedName, StaysRevokedAfterASecondRestore) {
  EXPECT_THAT(call(restore_).text, HasSubstr("the backup's tokens of ana are revoked"));
  EXPECT_TRUE(works(2));
  must(ChangeCredential{kRevoke, "ana"});
  must(restore_);
  EXPECT_FALSE(works(1));
  EXPECT_FALSE(works(2));
  EXPECT_TRUE(works(3));
}

TEST_F(ReissuedName, StaysRevokedThoughTheHistoryHasDroppedThat) {
  must(ChangeCredential{kRevoke, "ana"});
  must(ClearHalt{});
  for (int request = 0; request < 520; ++request) must(SetPaused{request % 2 == 0});
  issue("cy", 4);
  restart_replicas();
  must(restore_);
  EXPECT_FALSE(works(1));
  EXPECT_TRUE(works(3));
}

TEST_F(ReissuedName, StaysRevokedThoughThatLogIsLostToo) {
  must(ChangeCredential{kRevoke, "ana"});
  const HeldKeyring held{.keyring = call(ShowAccess{}).access.value().keyring};
  restart_replicas(true);
  // Live, the other processes keep it, and their runtimes pass it on.
  for (const NodeId id : replicas_) simulator_.node(id)->keyring_changed(held);
  must(restore_);
  EXPECT_FALSE(works(1));
  EXPECT_TRUE(works(3));
}

TEST_F(Access, ANameThatWasRevokedAndIssuedAgainBeforeTheBackupComesBack) {
  issue("ana", 1);
  must(ChangeCredential{kRevoke, "ana"});
  issue("ana", 2);
  const std::string backup = call(TakeBackup{}).backup;
  const HeldKeyring held{.keyring = call(ShowAccess{}).access.value().keyring};
  restart_replicas(true);
  for (const NodeId id : replicas_) simulator_.node(id)->keyring_changed(held);
  must(Restore{backup, true});
  EXPECT_NE(call(ShowAccess{}).access.value().keyring.find(holder(2)), nullptr);
}

TEST_F(Access, NeitherARollbackNorARestorePutsACircuitOnADrainedSpine) {
  must(connect(circuit(2, 0, 1)));
  must(connect(circuit(3, 2, 3)));
  const std::string backup = call(TakeBackup{}).backup;
  must(SetDrained{{.spine = SpineId(2)}, true});
  EXPECT_THAT(call(RollBack{}).text, HasSubstr("drained"));
  must(connect(circuit(3, 2, 5)));
  must(Restore{backup, true});
  EXPECT_THAT(lit(2), IsEmpty());
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 2, 3)));
}

TEST_F(Access, ALostLogGetsTheDrainsAndSettingsOfItsBackup) {
  Fabric changed = site_.fabric;
  changed.planner.policy = Policy::kNone;
  must(connect(circuit(3, 0, 1)));
  must(ApplyFabric{list_settings(changed)});
  must(SetDrained{{.spine = SpineId(2)}, true});
  const std::string backup = call(TakeBackup{}).backup;
  restart_replicas(true);
  must(Restore{backup});
  must(ClearHalt{});
  EXPECT_THAT(call(connect(circuit(2, 0, 1))).text, HasSubstr("drained"));
  const OperatorReply shown = ask<OperatorReply>(replica(0), OperatorRequest{.body = ShowStatus{}});
  EXPECT_EQ(value_of(shown.status.value().settings, "planner.policy"), "none");
}

TEST_F(Access, ARestoreThatWasReplacedIsNotDoneDuringAHalt) {
  must(connect(circuit(2, 0, 1)));
  const Restore restore{call(TakeBackup{}).backup, true};
  must(connect(circuit(2, 0, 5)));
  simulator_.kill(spine(2));
  ASSERT_EQ(call(restore, {}, RequestId(7)).outcome, Outcome::kCommitted);
  must(ApplySchedule{});
  ASSERT_EQ(call(restore, {}, RequestId(7)).outcome, Outcome::kReplaced);
  simulator_.restart(spine(2));
  wait(2s);
  const Restore later{call(TakeBackup{}).backup, true};
  restart_replicas(true);
  for (int repeat = 0; repeat < 2; ++repeat)
    EXPECT_THAT(call(later, {}, RequestId(8)).text, HasSubstr("clear-halt"));
  EXPECT_EQ(call(restore, {}, RequestId(7)).outcome, Outcome::kReplaced);
}

TEST_F(Access, AfterEveryDiskIsLostARestoreWaitsForTheHaltToBeCleared) {
  issue("ana", 1);
  must(connect(circuit(2, 0, 1)));
  must(SetPins{.pin = {circuit(3, 2, 3)}});
  const std::string backup = call(TakeBackup{}).backup;
  must(connect(circuit(2, 4, 5)));
  const Epoch held = ask<OpticsView>(spine(2), ReadOptics{}).applied;
  restart_replicas(true);

  const OperatorReply restored = call(Restore{backup});
  EXPECT_EQ(restored.outcome, Outcome::kDone);
  EXPECT_THAT(restored.text, HasSubstr("clear-halt"));
  wait(1s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1), circuit(2, 4, 5)));

  must(ClearHalt{}, holder(1));
  wait(2s);
  EXPECT_THAT(lit(2), ElementsAre(circuit(2, 0, 1)));
  EXPECT_THAT(lit(3), ElementsAre(circuit(3, 2, 3)));
  EXPECT_GT(ask<OpticsView>(spine(2), ReadOptics{}).applied, held);
  EXPECT_THAT(history(), ElementsAre(HasSubstr("issue ana"), HasSubstr("apply"), HasSubstr("pin"),
                                     "4 operator: restore", "5 ana: replica clear-halt"));
}

}  // namespace
}  // namespace heliostat::operating
