// Resuming with a majority whose machines stayed up, and what the memo must not vouch for.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(Five, ResumesWithTwoDeadAndAThirdRestarted) {
  ASSERT_TRUE(commit("a"));
  for (const int id : {4, 3, 2}) kill(id);
  start(2);
  EXPECT_TRUE(raft(2).trusted());
  EXPECT_TRUE(settle(200ms) && commit("b") && settle(200ms));
  EXPECT_THAT(history(2).payloads, ElementsAre("a", "b"));
}

TEST_F(Five, ABareMajorityResumesAgainAndAgainAfterEveryProcessWasKilled) {
  for (int round = 0; round < 3; ++round) {
    commit_kib(100);
    const std::uint64_t digest = history(leader()).digest;
    for (const int id : {0, 1, 2, 3, 4}) kill(id);
    for (const int id : {1, 3, 4}) start(id);
    run_for(20ms);  // Too short for an election, which must not cost the memo.
    for (const int id : {1, 3, 4}) kill(id);
    for (const int id : {1, 3, 4}) start(id);
    ASSERT_TRUE(settle(2s));
    EXPECT_EQ(history(4).digest, digest);
  }
}

// Replicas 0 and 1 hold a commit that replica 2 lacks. Then 0 is cut off, and 1 is stopped.
class Doubted : public ClusterOf<3> {
 protected:
  void SetUp() override {
    ClusterOf::SetUp();
    old_ = machine(1).disk;
    isolate({2});
    ASSERT_TRUE(commit("a"));
    heal();
    isolate({0});
    kill(1);
  }

  void expect_to_wait_for_replica_0() {
    EXPECT_FALSE(run_until([&] { return leader() > 0; }, 2s));
    heal();
    ASSERT_TRUE(settle());
    EXPECT_THAT(history(2).payloads, ElementsAre("a"));
  }

  DiskImage old_;
};

TEST_F(Doubted, ASoundDiskIsEnough) {
  start(1);
  ASSERT_TRUE(run_until([&] { return !history(2).payloads.empty(); }, 2s));
  EXPECT_THAT(history(2).payloads, ElementsAre("a"));
}

TEST_F(Doubted, AnOldDiskIsNot) {
  machine(1).disk = old_;
  start(1);
  EXPECT_THAT(notes.back(), HasSubstr("the disk has gone back in time"));
  expect_to_wait_for_replica_0();
}

TEST_F(Doubted, NorIsAnEmptyOne) {
  machine(1).disk = {};
  start(1);
  expect_to_wait_for_replica_0();
}

TEST_F(Doubted, NorIsAnOldOneAtItsSecondBoot) {
  machine(1).disk = old_;
  start(1);
  run_for(500ms);
  kill(1);
  start(1);
  expect_to_wait_for_replica_0();
}

TEST_F(Doubted, NorIsAnyAfterAPowerCut) {
  restart(1);
  expect_to_wait_for_replica_0();
}

// What a replica leaves on a machine that stays up.
struct LeftBehind {
  DiskImage disk;
  std::string memo;
};

LeftBehind move_away(Cluster& cluster, int id) {
  cluster.kill(id);
  LeftBehind left{cluster.machine(id).disk, std::exchange(cluster.machine(id).memo, "")};
  cluster.start(id);
  return left;
}

void move_back(Cluster& cluster, int id, const LeftBehind& left) {
  cluster.kill(id);
  cluster.machine(id).disk = left.disk;
  cluster.machine(id).memo = left.memo;
  cluster.start(id);
}

// Cuts off the side that has committed "a". The rest must not elect a leader without it.
void expect_to_wait_for(Cluster& cluster, const std::vector<int>& side, int lagging) {
  cluster.heal();
  cluster.isolate(side);
  const auto rest_lead = [&] {
    return cluster.leader() >= 0 && std::ranges::count(side, cluster.leader()) == 0;
  };
  EXPECT_FALSE(cluster.run_until(rest_lead, 2s));
  cluster.heal();
  ASSERT_TRUE(cluster.settle());
  EXPECT_THAT(cluster.history(lagging).payloads, ElementsAre("a"));
}

TEST_F(Three, AMemoLeftOnAnotherMachineVouchesForNothing) {
  const LeftBehind left = move_away(*this, 1);
  ASSERT_TRUE(settle());
  isolate({2});
  ASSERT_TRUE(commit("a"));
  move_back(*this, 1, left);
  expect_to_wait_for(*this, {0}, 2);
}

TEST_F(Five, NorDoTwoWithAThirdReplicaThatHeardOfNeitherMove) {
  isolate({4});
  const LeftBehind first = move_away(*this, 1);
  ASSERT_TRUE(run_until([&] { return raft(1).trusted(); }));
  const LeftBehind second = move_away(*this, 2);
  ASSERT_TRUE(run_until([&] { return raft(2).trusted(); }) && commit("a"));
  move_back(*this, 1, first);
  move_back(*this, 2, second);
  expect_to_wait_for(*this, {0, 3}, 4);
}

TEST_F(Three, AUnanimousElectionAdmitsNobodyUntilEveryVoterHasItsEntry) {
  network = [&](int from, int to, const RaftMessage& message) {
    const bool lost = (to == 2 && std::holds_alternative<Append>(message.body)) ||
                      (from == 2 && std::holds_alternative<VoteRequest>(message.body));
    return lost ? std::vector<Duration>() : std::vector{hop};
  };
  kill(2);
  const LeftBehind left = move_away(*this, 1);
  restart(0);
  start(2);
  ASSERT_TRUE(run_until([&] { return raft(1).leader() == ReplicaId(0); }));
  EXPECT_FALSE(run_until([&] { return raft(0).trusted() || raft(1).trusted(); }, 40ms));
  network = nullptr;
  ASSERT_TRUE(settle() && leader() == 0);
  isolate({2});
  ASSERT_TRUE(commit("a"));
  move_back(*this, 1, left);
  expect_to_wait_for(*this, {0}, 2);
}

TEST_F(Three, AReplicaThatMovedBackIsVouchedForOnceALeaderHasAdmittedIt) {
  const LeftBehind left = move_away(*this, 1);
  ASSERT_TRUE(settle() && commit("a"));
  move_back(*this, 1, left);
  ASSERT_TRUE(settle());
  for (const int id : {0, 1, 2}) kill(id);
  for (const int id : {1, 2}) start(id);
  ASSERT_TRUE(settle(2s));
  EXPECT_THAT(history(1).payloads, ElementsAre("a"));
}

TEST_F(Three, ADiskThatLacksOnlyATermIsNotVouchedFor) {
  isolate({0});
  isolate({1});
  const DiskImage old = machine(1).disk;
  with(1, [](Raft& raft) { raft.observe_term(Token(5)); });
  run_for(10ms);
  kill(1);
  machine(1).disk = old;
  start(1);
  EXPECT_FALSE(run_until([&] { return raft(1).trusted(); }, 2s));
}

// The copy holds the very term and entry that the memo names, and has still missed a commit.
TEST_F(Three, AMemoDoesNotVouchForACopyThatHasRunElsewhere) {
  const LeftBehind left = move_away(*this, 1);
  ASSERT_TRUE(settle());
  kill(1);
  machine(1).memo = left.memo;
  start(1);
  EXPECT_FALSE(raft(1).trusted());
}

}  // namespace
}  // namespace heliostat
