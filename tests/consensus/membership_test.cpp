#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

auto add(int id) {
  return [=](Raft& raft) { return raft.add_member(ReplicaId(id)); };
}
auto drop(int id) {
  return [=](Raft& raft) { return raft.remove_member(ReplicaId(id)); };
}

TEST_F(Three, IgnoresAReplicaThatWasNeverAdded) {
  start(3);
  run_for(1s);
  EXPECT_EQ(raft(3).term(), Token(0));
  EXPECT_THAT(raft(3).why_unavailable(), HasSubstr("not a voter"));
}

TEST_F(Three, GrowsToFiveAndThenSurvivesTwoLosses) {
  commit_kib(200);
  for (const int id : {3, 4}) {
    start(id);
    EXPECT_EQ(ask(0, add(id)), "");
    ASSERT_TRUE(settle());
  }
  kill(0);
  kill(1);
  ASSERT_TRUE(settle());
  EXPECT_TRUE(commit("a"));
  EXPECT_EQ(raft(4).committed_members().voters, ReplicaSet::first(5));
}

TEST_F(Three, ReplacesADeadReplicaAndRemembersItAfterAPowerCut) {
  kill(2);
  start(7);
  EXPECT_EQ(ask(0, add(7)), "");
  ASSERT_TRUE(settle());
  EXPECT_EQ(ask(0, drop(2)), "");
  commit_kib(200);
  for (const int id : {0, 1, 7}) restart(id);
  ASSERT_TRUE(settle());
  EXPECT_EQ(raft(7).committed_members().voters, ReplicaSet::first(2) | ReplicaSet::of(ReplicaId(7)));
}

TEST_F(Three, DoesNotCountOnALearnerThatNeverStarts) {
  EXPECT_EQ(ask(0, add(3)), "");
  kill(2);
  run_for(1s);
  EXPECT_TRUE(commit("a"));
  EXPECT_EQ(raft(0).committed_members().learners, ReplicaSet::of(ReplicaId(3)));
}

TEST_F(Three, TakesOneChangeAtATimeAndARepeatOnce) {
  EXPECT_EQ(ask(0, add(3)), "");
  EXPECT_EQ(ask(0, add(3)), "");
  EXPECT_THAT(ask(0, add(4)), HasSubstr("another change"));
  EXPECT_THAT(ask(0, add(16)), HasSubstr("below 16"));
}

TEST_F(Three, RefusesARemovalThatWouldCostItsMajority) {
  kill(2);
  run_for(100ms);
  EXPECT_THAT(ask(0, drop(1)), HasSubstr("first bring back replica 2"));
}

TEST_F(Three, ALeaderThatRemovesItselfHandsOver) {
  EXPECT_EQ(ask(0, drop(0)), "");
  EXPECT_LT(time_until_successor(), 5ms);
  run_for(1s);
  EXPECT_EQ(referee.elections(), 2);
}

TEST_F(Single, KeepsItsOnlyVoter) { EXPECT_THAT(ask(0, drop(0)), HasSubstr("only voter")); }

}  // namespace
}  // namespace heliostat
