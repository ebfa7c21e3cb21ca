// An emptied replica that has heard the leader of a replaced log, and then turns to the true voters.
#include "consensus/scripted_replica.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

using CarriedGeneration = ScriptedReplica;

TEST_F(CarriedGeneration, DoesNotReachAVoterThatHasALog) {
  follow_in_term_1();
  RaftMessage request = message(1, VoteRequest{.trial = true});
  request.term = start_generation(Token(1), ReplicaId(1), 0);
  request.standing = Standing::kEmpty;
  hear(2, request);
  EXPECT_EQ(forced_resumes(raft->term()), 0);
}

TEST_F(CarriedGeneration, IsGivenUpForThatOfALogOnceItsLeaderIsSilent) {
  RaftMessage heartbeat = message(1, Append{.previous = at(1, 9)});
  heartbeat.term = start_generation(Token(1), ReplicaId(2), 0);
  hear(2, heartbeat);
  sync();
  ASSERT_EQ(raft->term(), heartbeat.term);

  RaftMessage append = message(1, Append{.entries = {entry(1, "a")}});
  append.ancestry.last = at(1, 1);
  hear(1, append);
  EXPECT_EQ(raft->leader(), ReplicaId(2));

  wait(500ms);
  sync();
  hear(1, append);
  sync();
  EXPECT_EQ(raft->leader(), ReplicaId(1));
  boot();
  EXPECT_EQ(raft->term(), Token(1));
  EXPECT_EQ(raft->last_entry(), at(1, 1));
}

TEST_F(CarriedGeneration, DoesNotComeFromADamagedDiskThatHasNoEntryLeft) {
  follow_in_term_1();
  RaftMessage request = message(1, VoteRequest{.trial = true});
  request.term = start_generation(Token(1), ReplicaId(1), 0);
  request.standing = Standing::kDamaged;
  hear(2, request);
  EXPECT_EQ(forced_resumes(raft->term()), 0);
}

TEST_F(CarriedGeneration, IsGivenUpBySuchADiskWhichStaysMarkedAsDamaged) {
  const LogRecord record{.term = start_generation(Token(1), ReplicaId(2), 0), .damaged = true};
  disk = {{kLogFiles[0], write_frame(1, record)}};
  boot();
  RaftMessage append = message(1, Append{.entries = {entry(1, "a")}});
  append.ancestry.last = at(1, 1);
  hear(1, append);
  sync();
  EXPECT_EQ(raft->leader(), ReplicaId(1));
  EXPECT_NE(recover(disk, {ReplicaSet::first(3)}).value().damage, "");
}

}  // namespace
}  // namespace heliostat
