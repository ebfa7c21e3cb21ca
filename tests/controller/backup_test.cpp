// Backups, restores and rollbacks, on logs that are only their committed states.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "control/controller/requests/fabric_requests.h"
#include "controller/saved_log.h"

namespace heliostat {
namespace {

using enum ChangeCredential::Action;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

Drain port_of(int tor) { return {SpineId(3), TorId(tor)}; }
std::string error_of(const auto& result) { return result ? "" : result.error().message; }

Backup as_of_0_5(Backup backup) {
  backup.origin.reset();
  backup.keyring = {backup.keyring.credentials, backup.keyring.term, backup.keyring.changes};
  for (RememberedRequest& request : backup.requests)
    request.end = request.id == backup.running ? RequestEnd::kDone : request.end;
  backup.running = {};
  return backup;
}

TEST(Backups, OneReplacesAnotherOnlyIfItHasAllItsRequests) {
  SavedLog lost(1);
  lost.pin();
  const Backup monday = lost.backup();
  const RequestId named = lost.pause();
  const Backup tuesday = lost.backup();
  EXPECT_TRUE(check_replacement(monday, tuesday));
  EXPECT_TRUE(check_replacement(tuesday, tuesday));
  EXPECT_THAT(error_of(check_replacement(tuesday, monday)), HasSubstr("schedule pause"));

  SavedLog next(2);
  EXPECT_FALSE(check_replacement(monday, next.backup()));
  ASSERT_TRUE(next.restore(monday));
  EXPECT_TRUE(check_replacement(monday, next.backup()));
  EXPECT_FALSE(check_replacement(tuesday, next.backup()));

  SavedLog repeated(3);
  repeated.pause(named);
  EXPECT_FALSE(check_replacement(tuesday, repeated.backup()));
  EXPECT_THAT(error_of(check_replacement(SavedLog(4, 2).backup(), monday)), HasSubstr("another cluster"));
}

TEST(Backups, AGrowthComesBackOrItsRepeatSaysThatItHasNot) {
  SavedLog lost(1);
  const std::uint64_t tors = 2 * lost.state().fabric().tors;
  const ApplyFabric grow{{{"tors", std::to_string(tors)}}};
  lost.commit(FabricEntry{.request = lost.announce(grow), .tors = tors, .growths = {{tors}}});
  SavedLog next(2);
  for (int time = 0; time < 2; ++time) ASSERT_TRUE(next.restore(lost.backup()));
  EXPECT_EQ(next.backup().growths.size(), 1);
  EXPECT_EQ(fabric_outcome(next.state(), grow).outcome, Outcome::kDone);

  Backup without = lost.backup();
  without.growths.clear();
  std::string version3 = encode_backup(without, 3);
  version3.resize(version3.size() - encode(without.growths).size() - encode(ReservationBook()).size() -
                  encode(without.scheduled).size());
  SavedLog other(3);
  ASSERT_TRUE(other.restore(decode_backup(version3).value()));
  EXPECT_EQ(fabric_outcome(other.state(), grow).outcome, Outcome::kReplaced);
}

TEST(Backups, ARestoreThatWasLoggedWithoutGrowthsIsStillRead) {
  const std::string whole = encode_entry(RestoreEntry{.pins = {kPin}}, 3);
  const std::string earlier =
      whole.substr(0, whole.size() - encode(std::vector<Growth>()).size() - encode(ReservationBook()).size());
  EXPECT_EQ(encode_entry(decode_entry(earlier, {}).value(), 3), whole);
  EXPECT_FALSE(decode_entry(earlier.substr(0, earlier.size() - 1), {}));
}

TEST(Backups, ManyLaterRequestsDoNotHideWhichLogHasThem) {
  SavedLog own(1);
  SavedLog restored(2);
  SavedLog emptied(3);
  own.pin();
  const Backup old = own.backup();
  ASSERT_TRUE(restored.restore(old));
  for (SavedLog* log : {&own, &restored, &emptied}) {
    for (int request = 0; request < 1100; ++request) log->pause();
  }
  for (const Backup& held : {old, as_of_0_5(old)}) {
    EXPECT_TRUE(check_replacement(held, own.backup()));
    EXPECT_TRUE(check_replacement(held, restored.backup()));
    EXPECT_FALSE(check_replacement(held, emptied.backup()));
  }
}

TEST(Backups, ALogThatWasPutBackDoesNotPassForTheOneThatHadThemOnceItsNumbersHave) {
  SavedLog lost(1);
  SavedLog put_back(1);
  lost.drain(port_of(1));
  lost.change(kIssue, "ana", 1);
  for (int request = 0; request < 1100; ++request) put_back.pause(RequestId(1 + request));
  EXPECT_FALSE(check_replacement(lost.backup(), put_back.backup()));
  ASSERT_TRUE(put_back.restore(lost.backup()));
  EXPECT_TRUE(put_back.facts().drains.has(port_of(1)));
  EXPECT_NE(put_back.facts().keyring.find_name("ana"), nullptr);
  EXPECT_TRUE(check_replacement(lost.backup(), put_back.backup()));
}

TEST(Backups, OneIsReplacedByItsOwnLogAfterThatHasForgottenItsIds) {
  SavedLog own(1);
  for (int request = 0; request < 1100; ++request) own.pause();
  const Backup old = own.backup();
  for (int round = 0; round < 130; ++round) {
    for (int request = 0; request < 2000; ++request) own.pause();
    ASSERT_TRUE(round < 122 || follows(own.backup(), old)) << round;
  }
  EXPECT_EQ(own.backup().find_request(old.requests.back().id), nullptr);
}

TEST(Backups, OneRepeatedRequestDoesNotPassForTheLogThatHadIt) {
  SavedLog lost(1);
  lost.pin();
  const RequestId last = lost.pause();
  Backup of_0_4_log = lost.backup();
  of_0_4_log.history.clear();
  for (const Backup& held : {of_0_4_log, as_of_0_5(of_0_4_log), lost.backup()}) {
    SavedLog emptied(2);
    emptied.pause(last);
    EXPECT_FALSE(check_replacement(held, emptied.backup()));
    for (int request = 0; request < 600; ++request) emptied.pause();
    EXPECT_FALSE(check_replacement(held, emptied.backup()));
    ASSERT_TRUE(emptied.restore(held));
    EXPECT_TRUE(check_replacement(held, emptied.backup()));
    EXPECT_TRUE(check_replacement(held, lost.backup()));
  }
}

TEST(Backups, IdsThatAnOldReleaseForgotDoNotHideWhichLogHadThem) {
  SavedLog own(1);
  RequestId last;
  for (int request = 0; request < 1000; ++request) last = own.pause();
  const Backup held = as_of_0_5(own.backup());
  SavedLog emptied(2);
  emptied.pause(last);
  for (int request = 0; request < 600; ++request) own.pause();
  for (int request = 0; request < 1600; ++request) emptied.pause();
  Backup upgraded = own.backup();
  upgraded.older_requests = {};
  EXPECT_TRUE(follows(upgraded, held));
  EXPECT_FALSE(follows(emptied.backup(), held));
}

TEST(Backups, ARequestThatIsRepeatedBeforeARestoreHidesNoHistory) {
  SavedLog lost(1);
  lost.pin();
  const RequestId last = lost.pause();
  SavedLog next(2);
  next.pause(last);
  const Backup between = next.backup();
  for (const std::size_t records : {4, 5}) {
    ASSERT_TRUE(next.restore(lost.backup()));
    EXPECT_EQ(next.facts().history.records.size(), records);
    EXPECT_TRUE(check_replacement(lost.backup(), next.backup()));
    EXPECT_TRUE(check_replacement(between, next.backup()));
  }
}

TEST(Backups, OneThatIsRestoredIntoAFullHistoryCanBeReplaced) {
  SavedLog lost(1);
  SavedLog next(2);
  for (int request = 0; request < 900; ++request) lost.pause();
  for (int request = 0; request < 600; ++request) next.pause();
  EXPECT_FALSE(check_replacement(lost.backup(), next.backup()));
  ASSERT_TRUE(next.restore(lost.backup()));
  EXPECT_TRUE(check_replacement(lost.backup(), next.backup()));
}

TEST(Backups, AScheduleThatWaitedIsNotUndoneUnasked) {
  SavedLog log(1);
  const RequestId id = log.schedule(5);
  const Backup waiting = log.backup();
  for (const bool finished : {false, true}) {
    if (finished) log.finish();
    EXPECT_THAT(error_of(log.restore(waiting, false)), HasSubstr("schedule apply"));
    EXPECT_THAT(error_of(log.restore(as_of_0_5(waiting), false)), HasSubstr("schedule apply"));
  }
  const Backup done = log.backup();
  EXPECT_THAT(log.restore(done, false).value(), IsEmpty());

  SavedLog next(2);
  EXPECT_THAT(next.restore(waiting, false).value(), ElementsAre(HasSubstr("steps to come")));
  EXPECT_TRUE(next.state().find_request(id)->unfinished());
  EXPECT_FALSE(check_replacement(done, next.backup()));
  ASSERT_TRUE(next.restore(done));
  EXPECT_FALSE(next.state().find_request(id)->unfinished());
  EXPECT_TRUE(check_replacement(done, next.backup()));
}

TEST(Backups, TwoGiveTheDrainsAndSettingsOfTheLaterInEitherOrder) {
  SavedLog lost(1);
  lost.drain(port_of(1));
  lost.drain(port_of(2));
  lost.set_policy("greedy");
  const Backup monday = lost.backup();
  lost.drain(port_of(2), false);
  lost.drain(port_of(3));
  lost.set_policy("none");
  const Backup tuesday = lost.backup();
  for (const bool forward : {true, false}) {
    SavedLog next(2);
    ASSERT_TRUE(next.restore(forward ? monday : tuesday));
    const std::vector<std::string> notes = next.restore(forward ? tuesday : monday).value();
    if (forward) {
      EXPECT_THAT(notes, ElementsAre(HasSubstr("come back: the port of ToR 3"),
                                     HasSubstr("end: the port of ToR 2"), HasSubstr("settings replace")));
    } else {
      EXPECT_THAT(notes, ElementsAre(HasSubstr("drains stay"), HasSubstr("applied later stay")));
    }
    EXPECT_THAT(next.facts().drains.parts, ElementsAre(port_of(1), port_of(3)));
    EXPECT_EQ(next.state().fabric().planner.policy, Policy::kNone);
  }
}

TEST(Backups, ASecondUndoesNoChangeToDrainsAndSettingsThatTheFirstBrought) {
  for (const int between : {0, 400}) {
    SavedLog lost(1);
    for (const int tor : {1, 2}) lost.drain(port_of(tor));
    lost.set_policy("greedy");
    for (int request = 0; request < between; ++request) lost.pause();
    const Backup monday = lost.backup();
    for (int request = 0; request < between; ++request) lost.pause();
    lost.drain(port_of(2), false);
    lost.drain(port_of(2));
    SavedLog next(2);
    ASSERT_TRUE(next.restore(monday));
    for (const int tor : {1, 2}) next.drain(port_of(tor), false);
    next.set_policy("none");
    EXPECT_THAT(
        next.restore(lost.backup()).value(),
        ElementsAre(HasSubstr("come back"), HasSubstr("drains stay"), HasSubstr("applied later stay")));
    EXPECT_THAT(next.facts().drains.parts, ElementsAre(port_of(2)));
    EXPECT_EQ(next.state().fabric().planner.policy, Policy::kNone);
    lost.set_policy("greedy");
    ASSERT_TRUE(next.restore(lost.backup()));
    EXPECT_EQ(next.state().fabric().planner.policy, Policy::kGreedy);
  }
}

std::vector<std::string> issued_in(const SavedLog& log) {
  std::vector<std::string> issued;
  for (const auto& [name, holder, limits] : log.facts().keyring.credentials) {
    if (holder.key != PublicKey()) issued.push_back(fmt::format("{} {}", name, holder.key[0]));
  }
  return issued;
}

TEST(Backups, TwoGiveTheCredentialsOfTheLaterInEitherOrder) {
  SavedLog lost(1);
  lost.change(kIssue, "ana", 1);
  lost.change(kIssue, "bo", 2);
  const Backup monday = lost.backup();
  lost.change(kRevoke, "ana");
  lost.change(kRotate, "bo", 3);
  lost.change(kIssue, "cy", 4);
  const Backup tuesday = lost.backup();
  for (const auto& [first, second] : {std::pair(monday, tuesday), std::pair(tuesday, monday)}) {
    for (const bool of_0_5 : {false, true}) {
      SavedLog next(2);
      ASSERT_TRUE(next.restore(of_0_5 ? as_of_0_5(first) : first));
      ASSERT_TRUE(next.restore(of_0_5 ? as_of_0_5(second) : second));
      EXPECT_THAT(issued_in(next), testing::UnorderedElementsAre("bo 3", "cy 4")) << of_0_5;
    }
  }
}

TEST(Backups, OneIsReplacedThoughOldDisksHaveCutAChangeOfMembersShort) {
  SavedLog log(1);
  log.lead();
  const RequestId add = log.announce(ChangeMembers{.replica = ReplicaId(3), .add = true});
  log.commit(MembersEntry{add, false});
  const Backup on_old_disks = log.backup();
  log.commit(MembersEntry{add, true});
  EXPECT_TRUE(check_replacement(log.backup(), on_old_disks));
}

TEST(Backups, ATokenIsNotDatedByAnIssueThatWasRevoked) {
  SavedLog log(1);
  const NamedCredential restored{"ana", {Credential::kOperator, {1}}};
  log.change(kIssue, "ana", 2);
  ASSERT_NE(record_that_made(restored, log.facts().history.records), nullptr);
  log.change(kRevoke, "ana");
  EXPECT_EQ(record_that_made(restored, log.facts().history.records), nullptr);
  EXPECT_EQ(record_that_made(restored, log.state().lasting().token_records), nullptr);
}

TEST(Backups, ASupersededTokenKeepsNoOtherOutAfterManyRotations) {
  SavedLog lost(1);
  lost.change(kIssue, "ana", 1);
  lost.change(kIssue, "bo", 2);
  lost.change(kIssue, "cy", 3);
  const auto rotate = [&](std::size_t count) {
    const ChangeCredential request{
        kRotate, "cy", {}, {4, static_cast<std::uint8_t>(count), static_cast<std::uint8_t>(count >> 8U)}};
    lost.commit(CredentialEntry{lost.announce(request), request});
  };
  for (std::size_t count = 0; count <= Keyring::kMostRevoked; ++count) rotate(count);
  const Backup backup = lost.backup();
  rotate(Keyring::kMostRevoked + 1);

  SavedLog log(2);
  const Keyring& heard = lost.facts().keyring;
  log.commit(KeyringEntry{.revocations = heard.revoked, .forgotten = heard.forgotten});
  log.change(kIssue, "ana", 6);
  ASSERT_TRUE(log.restore(backup));
  EXPECT_EQ(log.facts().keyring.find_key({1}), nullptr);
  EXPECT_NE(log.facts().keyring.find_key({2}), nullptr);
}

TEST(Backups, ALaterOneEndsTokensWhoseRevocationsItHasForgotten) {
  SavedLog lost(1);
  lost.change(kIssue, "ana", 1);
  lost.change(kIssue, "bo", 2);
  lost.change(kIssue, "job", 3);
  const Backup monday = lost.backup();
  lost.change(kRevoke, "ana");
  for (int turn = 0; turn < 1100; ++turn) {
    const PublicKey key{4, static_cast<std::uint8_t>(turn), static_cast<std::uint8_t>(turn >> 8)};
    const ChangeCredential rotate{kRotate, "job", Credential::kOperator, key};
    lost.commit(CredentialEntry{lost.announce(rotate), rotate});
  }
  const Backup tuesday = lost.backup();
  for (const int requests_between : {0, 600}) {
    SavedLog next(2);
    ASSERT_TRUE(next.restore(monday));
    for (int request = 0; request < requests_between; ++request) next.pause();
    next.change(kIssue, "cy", 5);
    for (int request = 0; request < requests_between; ++request) next.pause();
    ASSERT_TRUE(next.restore(tuesday));
    EXPECT_THAT(issued_in(next), testing::UnorderedElementsAre("bo 2", "job 4", "cy 5")) << requests_between;
  }
  SavedLog same_name(2);
  same_name.change(kIssue, "ana", 6);
  same_name.change(kRevoke, "ana");
  for (const Backup& backup : {monday, tuesday}) ASSERT_TRUE(same_name.restore(backup));
  EXPECT_THAT(issued_in(same_name), testing::UnorderedElementsAre("bo 2", "job 4"));
  SavedLog busy(2);
  busy.change(kIssue, "cy", 5);
  for (int request = 0; request < 600; ++request) busy.pause();
  ASSERT_TRUE(busy.restore(tuesday));
  EXPECT_THAT(issued_in(busy), testing::UnorderedElementsAre("bo 2", "job 4", "cy 5"));
}

TEST(Backups, WhatANewLogIssuedAndRevokedBetweenTwoRestoresStays) {
  SavedLog lost(1);
  lost.change(kIssue, "ana", 1);
  lost.change(kIssue, "bo", 2);
  const Backup monday = lost.backup();
  lost.change(kRevoke, "ana");
  for (const bool of_0_5 : {false, true}) {
    SavedLog next(2);
    ASSERT_TRUE(next.restore(of_0_5 ? as_of_0_5(monday) : monday));
    next.change(kRevoke, "bo");
    next.change(kIssue, "cy", 3);
    EXPECT_THAT(next.restore(of_0_5 ? as_of_0_5(lost.backup()) : lost.backup()).value(),
                ElementsAre(HasSubstr("revocations stay")));
    EXPECT_THAT(issued_in(next), ElementsAre("cy 3"));
  }
}

TEST(Backups, ANewLogKeepsItsOwnDrainsBesideTheBackups) {
  SavedLog lost(1);
  lost.drain(port_of(1));
  lost.drain(port_of(2));
  lost.drain(port_of(2), false);
  lost.drain({.spine = SpineId(0)});
  lost.set_policy("none");
  SavedLog next(2);
  next.drain(port_of(2));
  next.drain({.spine = SpineId(1)});
  EXPECT_THAT(error_of(next.restore(lost.backup())), HasSubstr("no static or rotor path"));
  next.drain({.spine = SpineId(1)}, false);
  EXPECT_THAT(next.restore(lost.backup()).value(),
              ElementsAre(HasSubstr("come back"), HasSubstr("drains stay"), HasSubstr("settings replace")));
  EXPECT_THAT(next.facts().drains.parts, ElementsAre(Drain{.spine = SpineId(0)}, port_of(1), port_of(2)));
  EXPECT_EQ(next.state().fabric().planner.policy, Policy::kNone);
}

TEST(Backups, DrainsThatAClusterHeldComeBackEvenIfTheyStrandPairs) {
  SavedLog lost(1);
  for (const int spine : {0, 1}) lost.drain({.spine = SpineId(spine)});
  SavedLog next(2);
  ASSERT_TRUE(next.restore(lost.backup()));
  EXPECT_EQ(next.facts().drains, lost.facts().drains);
}

TEST(Backups, AnotherClustersIsRefusedUnlessThisIsItsClone) {
  SavedLog test(1, 2);
  SavedLog own(2);
  EXPECT_THAT(error_of(own.restore(test.backup())), HasSubstr("another cluster"));
  test.change(kIssue, "tester", 1);
  EXPECT_THAT(error_of(own.restore(test.backup())), HasSubstr("another cluster"));

  own.change(kIssue, "ana", 2);
  EXPECT_THAT(own.restore(as_of_0_5(test.backup())).value(), ElementsAre(HasSubstr("own credentials")));
  EXPECT_EQ(own.facts().keyring.find_name("tester"), nullptr);

  Backup before_clone = own.backup();
  before_clone.origin.value().cluster = ClusterId(3);
  EXPECT_TRUE(own.restore(before_clone));
}

TEST(Backups, OneThatContradictsItselfIsRefused) {
  SavedLog log(1);
  log.pin();
  log.change(kIssue, "ana", 1);
  log.drain(port_of(1));
  const std::vector<void (*)(Backup&)> edits{
      [](Backup& edited) { edited.ports[1][2] = TorId(2); },
      [](Backup& edited) { edited.ports[0][2] = TorId(1); },
      [](Backup& edited) { edited.ports[0][2] = kAllTors; },
      [](Backup& edited) { edited.ports[0][2] = TorId(edited.shape.tors); },
      [](Backup& edited) { edited.ports[1].pop_back(); },
      [](Backup& edited) { edited.ports.pop_back(); },
      [](Backup& edited) { edited.pins.push_back({SpineId(2), TorId(0), TorId(2)}); },
      [](Backup& edited) { edited.pins.push_back(kPin); },
      [](Backup& edited) { edited.pins[0].spine = SpineId(0); },
      [](Backup& edited) { edited.keyring.credentials.back().name = "operator"; },
      [](Backup& edited) { edited.keyring.credentials.push_back({"bo", {Credential::kViewer, {1}}}); },
      [](Backup& edited) { edited.keyring.revoked.push_back({edited.keyring.credentials.back().holder}); },
      [](Backup& edited) { edited.history[1].number = 1; },
      [](Backup& edited) { edited.history.back().number = ~std::uint64_t{0}; },
      [](Backup& edited) { edited.history[0].what = "two\nlines"; },
      [](Backup& edited) { edited.requests[0] = edited.requests[1]; },
      [](Backup& edited) {
        edited.trail.runs.emplace_back();
        edited.unheld.requests.push_back({.ports = {{SpineId(0), TorId(0), TorId(1)}}});
      },
      [](Backup& edited) { edited.orders.drains.parts.push_back(port_of(1)); },
  };
  for (std::size_t edit = 0; edit < edits.size(); ++edit) {
    Backup edited = log.backup();
    edits[edit](edited);
    EXPECT_THAT(error_of(SavedLog(2).restore(edited)), HasSubstr("contradicts itself")) << edit;
  }
}

TEST(Backups, ARequestIsRememberedAfterManyOthersAndThroughARestore) {
  SavedLog lost(1);
  const RequestId early = lost.pause();
  for (int request = 0; request < 6000; ++request) lost.pause();
  const RequestId late = lost.pause();
  SavedLog next(2);
  ASSERT_TRUE(next.restore(lost.backup()));
  for (const SavedLog* log : {&lost, &next}) {
    CommittedState reopened(log->state().fabric());
    ASSERT_TRUE(restore_snapshot(encode_snapshot(log->state()), {}, reopened));
    EXPECT_NE(reopened.find_request(early), nullptr);
    EXPECT_NE(reopened.find_request(late), nullptr);
    EXPECT_EQ(reopened.find_request(late.next()), nullptr);
  }
}

TEST(Backups, TheArchiveOfRequestsIsBoundedAndForgetsOnlyTheOldest) {
  constexpr std::size_t kAdded = RequestArchive::kLeastKept + 3 * RequestArchive::kBatch;
  RequestArchive archive;
  for (const RequestId id : id_range<RequestId>(0, kAdded)) archive.add({id});
  EXPECT_EQ(archive.find(RequestId(0)), nullptr);
  EXPECT_NE(archive.find(RequestId(kAdded - RequestArchive::kLeastKept)), nullptr);
  archive.add(RequestArchive(archive));
  EXPECT_TRUE(archive.well_formed());
}

TorId receiver_before(const SavedLog& log, std::optional<std::uint64_t> number = {}) {
  return log.facts().history.point_before(number).value()->ports.table()[0][4];
}

TEST(Rollbacks, FindTheSamePointHoweverOftenTheyAreRepeated) {
  SavedLog log(1);
  for (const int dst : {5, 6}) {
    log.schedule(dst);
    log.finish();
  }
  for (int repeat = 0; repeat < 600; ++repeat) {
    ASSERT_EQ(receiver_before(log), TorId(5));
    log.schedule(5, RollBack{});
    log.finish();
  }
  EXPECT_EQ(log.facts().history.points.size(), RequestHistory::kMostPoints);
}

TEST(Rollbacks, PassOverAScheduleThatWasCancelledBeforeItBegan) {
  SavedLog log(1);
  const auto apply = [&](int dst) {
    log.schedule(dst, ApplySchedule{.schedule = {.steps = {{}}}, .checksum = std::uint64_t(dst)});
  };
  const auto cancel = [&] { log.commit(ScheduleEntry{.request = log.announce(ApplySchedule{})}); };
  for (const int dst : {1, 2}) {
    apply(dst);
    log.finish();
  }
  apply(3);
  apply(5);
  cancel();
  EXPECT_EQ(receiver_before(log), TorId(1));
  for (int repeat = 0; repeat < 2; ++repeat) {
    apply(5);
    log.finish();
    EXPECT_EQ(receiver_before(log), TorId(2));
  }
  apply(6);
  EXPECT_EQ(log.facts().history.rollback_since_last_schedule(), nullptr);
  log.schedule(5, RollBack{});
  log.finish();
  EXPECT_NE(log.facts().history.rollback_since_last_schedule(), nullptr);
}

TEST(Rollbacks, SeeThePlanningThatAResumeLetGoOnWhateverRequestCameNext) {
  SavedLog log(1);
  const ApplySchedule same{.schedule = {.steps = {{}}}, .checksum = 1};
  log.schedule(5, same);
  log.finish();
  log.commit(SettingEntry{log.announce(SetPaused{false}), SetPaused{false}});
  log.change(kIssue, "ana", 1);
  log.commit(StageEntry{.stage = {{{SpineId(2), TorId(4), TorId(1)}}}});
  log.schedule(5, same);
  log.finish();
  EXPECT_EQ(receiver_before(log), TorId(1));
}

TEST(Rollbacks, GoBackToWhenAScheduleBeganOrWasReplacedUnbegun) {
  SavedLog log(1);
  const auto plan = [&](int dst) { log.commit(StageEntry{.stage = {{{SpineId(2), TorId(4), TorId(dst)}}}}); };
  log.schedule(5);
  plan(1);
  log.schedule(6);
  plan(2);
  log.finish();
  plan(3);
  EXPECT_EQ(receiver_before(log, 1), TorId(1));
  EXPECT_EQ(receiver_before(log), TorId(2));
}

}  // namespace
}  // namespace heliostat
