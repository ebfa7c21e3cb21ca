// Disks that neither finish a write nor fail it.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

class StalledDisk : public ClusterOf<3> {
 protected:
  static constexpr Duration kHang = 20s;
  static constexpr Duration kTimeToNotice = 2200ms;

  void hang(const std::vector<int>& ids) {
    for (const int id : ids) machine(id).sync = kHang;
    run_for(kTimeToNotice);
    for (const int id : ids) machine(id).sync = 500us;
  }
};

TEST_F(StalledDisk, IsNoticedInAnIdleClusterAndForgottenOnceItAnswers) {
  hang({2});
  EXPECT_TRUE(raft(2).disk_stalled());
  EXPECT_FALSE(raft(1).disk_stalled());
  EXPECT_TRUE(commit("a"));
  run_for(kHang);
  EXPECT_FALSE(raft(2).disk_stalled());
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(StalledDisk, OfAFollowerDoesNotHoldUpARestartOfTheLeader) {
  hang({2});
  with(0, [](Raft& raft) { raft.retire(); });
  run_until([&] { return raft(0).retired(); }, 250ms);
  kill(0);
  start(0);
  EXPECT_TRUE(run_until([&] { return leader() >= 0; }, 300ms) && commit("a", 100ms));
}

TEST_F(StalledDisk, OfTheLeaderMakesItHandOver) {
  hang({0});
  EXPECT_GT(leader(), 0);
  EXPECT_TRUE(commit("a"));
  run_for(5s);
  EXPECT_EQ(referee.elections(), 2);
}

TEST_F(StalledDisk, OfAMajorityIsGivenAsTheReasonUntilOneAnswers) {
  hang({1, 2});
  run_for(200ms);
  EXPECT_EQ(leader(), -1);
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("the disk of replicas 1, 2 has stopped answering"));
  EXPECT_THAT(raft(1).why_unavailable(), HasSubstr("disk has stopped answering"));
  EXPECT_TRUE(run_until([&] { return leader() >= 0; }, kHang) && commit("a"));
}

TEST_F(StalledDisk, IsNotWhatASteadilySlowOneIs) {
  for (const int id : {0, 1, 2}) machine(id).sync = 1500ms;
  run_for(30s);
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(commit(fmt::to_string(i), 10s));
}

TEST_F(StalledDisk, IsLookedForWithoutFillingTheLog) {
  const std::size_t bytes = machine(1).disk.at("log-0").size() + machine(1).disk.at("log-1").size();
  run_for(1500s);
  EXPECT_EQ(machine(1).disk.at("log-0").size() + machine(1).disk.at("log-1").size(), bytes);
  ASSERT_TRUE(commit("a") && settle());
  kill(1);
  start(1);
  EXPECT_TRUE(raft(1).trusted());
}

}  // namespace
}  // namespace heliostat
