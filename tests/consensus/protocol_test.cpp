// Single steps of the protocol. The first six are bugs that libraft 0.15 has.
#include <gmock/gmock.h>

#include "consensus/scripted_replica.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

using Protocol = ScriptedReplica;

auto verdict(Verdict expected) { return ElementsAre(Field(&VoteReply::verdict, expected)); }

TEST_F(Protocol, AnOldTermsEntryIsNotCommittedByCounting) {
  win_term_2();
  sync();
  hear(1, 2, AppendReply{.stored = 2});
  hear(2, 2, AppendReply{.stored = 2});
  EXPECT_THAT(history->payloads, IsEmpty());
  EXPECT_FALSE(raft->leading());

  hear(2, 2, AppendReply{.stored = 3});
  EXPECT_THAT(history->payloads, ElementsAre("a", "b"));
  EXPECT_TRUE(raft->leading());
}

TEST_F(Protocol, ALeaderDoesNotCountEntriesThatAreNotOnItsDisk) {
  lead_term_2();
  const LogIndex index = raft->propose("c");
  turn();
  hear(2, 2, AppendReply{.stored = index});
  EXPECT_LT(raft->applied_index(), index);
  sync();
  EXPECT_EQ(raft->applied_index(), index);
}

TEST_F(Protocol, AWriteThatFinishesAfterAChangeOfLeaderAcknowledgesNothing) {
  follow_in_term_1();
  hear(1, 1, Append{.previous = at(1, 2), .entries = {entry(1, "c")}});
  const DiskOp old_write = std::exchange(writes, {}).at(0);
  hear(2, 2, Append{.previous = at(1, 2), .entries = {entry(2, "d")}});
  EXPECT_THAT(said_to<AppendReply>(2), ElementsAre(Field(&AppendReply::stored, 2)));

  raft->disk_done(now, {old_write.id, ""});
  turn();
  EXPECT_THAT(said_to<AppendReply>(2), IsEmpty());
  sync();
  EXPECT_THAT(said_to<AppendReply>(2), ElementsAre(Field(&AppendReply::stored, 3)));
}

TEST_F(Protocol, EntriesThatFailTheMatchCheckAreNotAcknowledged) {
  follow_in_term_1();
  hear(2, 3, Append{.previous = at(2, 2), .entries = {entry(3, "c")}});
  sync();
  const std::vector<AppendReply> replies = said_to<AppendReply>(2);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_TRUE(replies[0].rejected);
  EXPECT_EQ(replies[0].stored, 0);
}

TEST_F(Protocol, AFollowerCommitsOnlyWhatItKnowsToMatch) {
  follow_in_term_1();
  hear(2, 2, Append{.previous = at(1, 1), .commit = 9});
  EXPECT_THAT(history->payloads, ElementsAre("a"));
}

TEST_F(Protocol, ALeaderStopsAfterAFailedWrite) {
  lead_term_2();
  raft->propose("c");
  turn();
  said_to<Append>(1);
  raft->disk_done(now, {writes.at(0).id, "No space left on device"});
  wait(100ms);
  EXPECT_FALSE(raft->leading());
  EXPECT_THAT(raft->failure()->message, HasSubstr("No space left on device"));
  EXPECT_THAT(said_to<Append>(1), IsEmpty());
}

TEST_F(Protocol, ALeaderSendsAnEntryWhileWritingIt) {
  lead_term_2();
  raft->propose("c");
  turn();
  EXPECT_EQ(writes.size(), 1);
  EXPECT_THAT(said_to<Append>(1), ElementsAre(Field(&Append::entries, ElementsAre(entry(2, "c")))));
}

TEST_F(Protocol, AFollowerAnswersARoundAtOnceButAnEntryOnlyAfterItsSync) {
  follow_in_term_1();
  hear(1, 1, Append{.previous = at(1, 2), .entries = {entry(1, "c")}});
  EXPECT_THAT(said_to<AppendReply>(1), IsEmpty());
  hear(1, 1, Append{.previous = at(1, 3), .round = 1});
  EXPECT_THAT(said_to<AppendReply>(1), ElementsAre(Field(&AppendReply::stored, 2)));
  sync();
  EXPECT_THAT(said_to<AppendReply>(1), ElementsAre(Field(&AppendReply::stored, 3)));
}

TEST_F(Protocol, AVoteIsCastOnlyAfterItsTermIsSynced) {
  hear(1, 5, VoteRequest{});
  EXPECT_THAT(said_to<VoteReply>(1), IsEmpty());
  sync();
  EXPECT_THAT(said_to<VoteReply>(1), verdict(Verdict::kGranted));
  hear(2, 5, VoteRequest{});
  EXPECT_THAT(said_to<VoteReply>(2), verdict(Verdict::kTermTaken));
}

TEST_F(Protocol, ARestartedReplicaDoesNotVoteAgainInItsStoredTerm) {
  hear(1, 5, VoteRequest{});
  sync();
  boot();
  hear(2, 5, VoteRequest{});
  EXPECT_THAT(said_to<VoteReply>(2), verdict(Verdict::kTermTaken));
}

TEST_F(Protocol, AReplicaDoesNotVoteInATermWhoseLeaderItKnows) {
  follow_in_term_1();
  hear(2, 1, VoteRequest{.last = at(1, 2)});
  EXPECT_THAT(said_to<VoteReply>(2), verdict(Verdict::kTermTaken));
}

TEST_F(Protocol, AVoteIsRefusedToAShorterLog) {
  follow_in_term_1();
  hear(2, 2, VoteRequest{.last = at(1, 1)});
  EXPECT_THAT(said_to<VoteReply>(2), verdict(Verdict::kLogBehind));
}

TEST_F(Protocol, AVoteMeantForAnEarlierIncarnationIsIgnored) {
  follow_in_term_1();
  campaign();
  RaftMessage vote = message(2, VoteReply{.asked_in = Token(2)});
  vote.receiver = Incarnation(999);
  hear(2, vote);
  EXPECT_EQ(raft->leader(), std::nullopt);
}

TEST_F(Protocol, AUnanimousElectionIgnoresAVoterThatRestartedAfterItBegan) {
  wait(60ms);
  for (const int peer : {1, 2}) hear(peer, 0, VoteReply{.trial = true});
  sync();
  RaftMessage vote = message(1, VoteReply{.asked_in = Token(1)});
  vote.standing = Standing::kRestarted;
  hear(1, vote);
  vote.sender = kPeerBoot.next();
  hear(2, vote);
  EXPECT_EQ(raft->leader(), std::nullopt);

  vote.sender = kPeerBoot;
  hear(2, vote);
  EXPECT_EQ(raft->leader(), ReplicaId(0));
}

TEST_F(Protocol, AUnanimousTrialLetsABetterRivalStandFirstButNotForLong) {
  const auto rival_asks = [&] { hear(1, 0, VoteRequest{.trial = true}); };  // It is trusted, and we are not.
  rival_asks();
  wait(150ms);
  rival_asks();
  for (const int peer : {1, 2}) hear(peer, 0, VoteReply{.trial = true});
  EXPECT_EQ(raft->term(), Token(0));

  for (int turns = 0; turns < 10; ++turns) {
    rival_asks();
    wait(1ms);
  }
  EXPECT_EQ(raft->term(), Token(1));
}

TEST_F(Protocol, AnAdmissionMeantForAnEarlierIncarnationIsIgnored) {
  const RaftMessage admission = message(1, Append{.entries = {entry(1, "a")}, .trust_at = 1});
  boot();
  hear(1, admission);
  sync();
  EXPECT_FALSE(raft->trusted());
}

TEST_F(Protocol, AnAdmittedReplicaIsTrustedOnlyOnceItHasStoredItsAdmission) {
  hear(1, 1, Append{.entries = {entry(1, "a")}, .trust_at = 2});
  sync();
  hear(1, 1, Append{.previous = at(1, 1), .entries = {entry(1, "b")}, .trust_at = 2});
  EXPECT_FALSE(raft->trusted());
  sync();
  EXPECT_TRUE(raft->trusted());
}

TEST_F(Protocol, ARestartedFollowerIsAdmittedOnlyByAFreshEntryCommittedWithoutIt) {
  lead_term_2();
  RaftMessage reply = message(2, AppendReply{.stored = 3});
  reply.standing = Standing::kRestarted;
  hear(1, reply);
  sync();
  reply.body = AppendReply{.stored = 4};
  hear(1, reply);
  wait(5ms);
  EXPECT_EQ(raft->applied_index(), 3);
  EXPECT_EQ(said_to<Append>(1).back().trust_at, 0);

  hear(2, 2, AppendReply{.stored = 4});
  wait(5ms);
  EXPECT_EQ(said_to<Append>(1).back().trust_at, 4);
}

TEST_F(Protocol, OnlyATrustedAnswerToALaterRoundConfirmsALeader) {
  lead_term_2();
  const Raft::Ticket ticket = raft->request_confirmation();
  hear(2, 2, AppendReply{.round = ticket.round - 1});
  RaftMessage untrusted = message(2, AppendReply{.round = ticket.round});
  untrusted.standing = Standing::kRestarted;
  hear(1, untrusted);
  EXPECT_FALSE(raft->confirmed(ticket));
  hear(2, 2, AppendReply{.round = ticket.round});
  EXPECT_TRUE(raft->confirmed(ticket));
  raft->observe_term(Token(3));
  EXPECT_FALSE(raft->confirmed(ticket));
}

TEST_F(Protocol, AnAcknowledgementBeyondTheLogIsIgnored) {
  lead_term_2();
  for (const int peer : {1, 2}) hear(peer, 2, AppendReply{.stored = 99});
  EXPECT_EQ(raft->applied_index(), 3);
}

TEST_F(Protocol, AFollowerStopsRatherThanOverwriteACommittedEntry) {
  follow_in_term_1();
  hear(1, 1, Append{.previous = at(1, 2), .commit = 2});
  hear(2, 2, Append{.previous = at(1, 1), .entries = {entry(2, "other")}, .commit = 2});
  EXPECT_THAT(raft->why_unavailable(), HasSubstr("the leader lacks entry 2"));
  EXPECT_THAT(history->payloads, ElementsAre("a", "b"));
}

TEST_F(Protocol, APayloadThatItsLeaderLeftUnfinishedIsNeverApplied) {
  hear(1, 1, Append{.entries = {{Token(1), Fragment{"half", false}}}, .commit = 1});
  const LogEntry opening{Token(2), Membership{ReplicaSet::first(3)}};
  hear(2, 2, Append{.previous = at(1, 1), .entries = {opening, entry(2, "whole")}, .commit = 3});
  EXPECT_THAT(history->payloads, ElementsAre("whole"));
}

TEST_F(Protocol, AReplicaThatWasDescheduledDoesNotBlameItsLeader) {
  follow_in_term_1();
  now += 1s;
  turn();
  EXPECT_THAT(said_to<VoteRequest>(2), IsEmpty());
  wait(30ms);
  EXPECT_THAT(said_to<VoteRequest>(2), testing::Contains(Field(&VoteRequest::trial, true)));
}

}  // namespace
}  // namespace heliostat
