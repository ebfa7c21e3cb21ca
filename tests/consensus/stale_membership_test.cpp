// Replicas that go back to an earlier membership, or never left it, must not elect a leader among themselves.
#include "consensus/changing_cluster.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

class StaleMembership : public ClusterOf<3, ChangingCluster> {
 protected:
  // Loses every append to `deaf` from the first that makes `id` a voter.
  void hide_promotion(int id, ReplicaSet deaf) {
    network = [=, this, seen = false](int, int to, const RaftMessage& message) mutable {
      const auto* append = std::get_if<Append>(&message.body);
      for (const LogEntry& entry : append != nullptr ? append->entries : std::vector<LogEntry>()) {
        const auto* members = std::get_if<Membership>(&entry.content);
        seen |= members != nullptr && members->voters.has(ReplicaId(id));
      }
      return seen && deaf.has(ReplicaId(to)) ? std::vector<Duration>() : std::vector{hop};
    };
  }
};

TEST_F(StaleMembership, AFifthVoterWaitsForAVoterThatMissedTheFourth) {
  const DiskImage first = machine(0).disk;
  const DiskImage second = machine(1).disk;
  kill(2);
  EXPECT_EQ(grow(3), "");
  EXPECT_THAT(grow(4), HasSubstr("Start or reconnect replica 2"));
  ASSERT_EQ(voters(), 4);

  start(2);
  ASSERT_TRUE(settle());
  EXPECT_EQ(grow(4), "");
  ASSERT_EQ(voters(), 5);
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, first}, {1, second}, {2, machine(2).disk}});
}

TEST_F(StaleMembership, AFifthVoterWaitsForARemovedReplicaThatWasNeverTold) {
  kill(2);
  EXPECT_EQ(grow(3), "");
  EXPECT_EQ(shrink(2), "");
  commit_kib(200);  // The memory of it must outlast the log, and the leader.
  for (const int id : {0, 1, 3}) restart(id);
  ASSERT_TRUE(settle());
  EXPECT_EQ(grow(4), "");
  EXPECT_THAT(grow(5), HasSubstr("Start or reconnect replica 2"));

  restart_with(2, {});
  run_for(200ms);
  kill(2);
  EXPECT_EQ(grow(5), "");
  EXPECT_EQ(voters(), 5);
}

TEST_F(StaleMembership, ARemovedReplicaThatWasToldOutvotesTwoOldDisks) {
  const DiskImage first = machine(0).disk;
  const DiskImage second = machine(1).disk;
  EXPECT_EQ(grow(3), "");
  EXPECT_EQ(shrink(2), "");
  kill(2);
  for (const int id : {4, 5}) EXPECT_EQ(grow(id), "");
  ASSERT_EQ(voters(), 5);
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, first}, {1, second}, {2, machine(2).disk}});
}

TEST_F(StaleMembership, ALearnerThatMayNotVoteYetSaysWhy) {
  kill(2);
  for (const int id : {3, 4})
    EXPECT_EQ(change([=](Raft& raft) { return raft.add_member(ReplicaId(id)); }), "");
  for (const int id : {3, 4}) start(id);
  run_for(1s);
  EXPECT_EQ(voters(), 4);
  EXPECT_THAT(raft(0).why_learner_waits(), HasSubstr("cannot vote until replica 2 has stored"));

  start(2);
  ASSERT_TRUE(settle());
  EXPECT_EQ(voters(), 5);
  EXPECT_EQ(raft(0).why_learner_waits(), "");
}

TEST_F(StaleMembership, EveryReplicaCanBeReplacedInTurnAfterItHasDied) {
  for (const int id : {2, 1, 0}) {
    kill(id);
    ASSERT_TRUE(settle());
    run_for(200ms);
    EXPECT_EQ(grow(5 - id), "");
    EXPECT_EQ(shrink(id), "");
  }
  ASSERT_EQ(voters(), 3);
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, machine(0).disk}, {1, machine(1).disk}, {2, {}}});
}

TEST_F(StaleMembership, APromotionCommitsOnlyOnAMajorityOfTheFormerVotersToo) {
  EXPECT_EQ(grow(3), "");
  hide_promotion(4, ReplicaSet::first(4) - ReplicaSet::first(2));
  start(4);
  EXPECT_EQ(ask(0, [](Raft& raft) { return raft.add_member(ReplicaId(4)); }), "");
  ASSERT_TRUE(run_until([&] { return raft(0).members().back().voter; }));
  // Replicas 0, 1 and 4 are most of five, but the first four could forget them by losing two disks.
  EXPECT_FALSE(commit("lost", 200ms));
}

TEST_F(StaleMembership, ARemovalThatNeverCommittedDoesNotShrinkAUnanimousElection) {
  isolate({0});
  EXPECT_EQ(ask(0, [](Raft& raft) { return raft.remove_member(ReplicaId(2)); }), "");
  time_until_successor();
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, machine(0).disk}, {1, {}}});
}

// The leader of term 1 alone stored the promotion of replica 3. Term 2 did without it, and its first entry
// reached only the learner and a disk that was then lost.
TEST(InterruptedAdd, ALearnerWithTheBestLogEndsTheDeadlock) {
  const Membership learning{.voters = ReplicaSet::first(3),
                            .learners = ReplicaSet::of(ReplicaId(3)),
                            .fewest = 3,
                            .upgraded_after = LogPosition(),
                            .log = LogId(5)};
  Membership joint = learning.with_voters(ReplicaSet::first(4));
  joint.former = learning.voters;
  const auto disk_with = [&](std::vector<LogEntry> tail) {
    tail.insert(tail.begin(), {{Token(1), learning}, {Token(1), Fragment{"kept"}}});
    return DiskImage{
        {kLogFiles[0], write_frame(1, {.term = Token(2), .entries = tail, .log = learning.log})}};
  };
  Cluster cluster({.replicas = 3});
  cluster.restart_with(0, disk_with({{Token(1), joint}}));
  cluster.restart_with(1, {});
  cluster.restart_with(2, disk_with({}));
  cluster.restart_with(3, disk_with({{Token(2), learning}}));
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(cluster.history(cluster.leader()).payloads, testing::ElementsAre("kept"));
  EXPECT_EQ(cluster.referee.breach(), "");
}

}  // namespace
}  // namespace heliostat
