// The log alone keeps an earlier membership from coming back, by limiting how far a cluster may grow.
#include "consensus/changing_cluster.h"
#include "control/consensus/clone.h"

namespace heliostat {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class GrowthLimit : public ChangingCluster {
 protected:
  using ChangingCluster::ChangingCluster;

  std::map<ReplicaId, DiskImage> disks_of(std::size_t first) {
    std::map<ReplicaId, DiskImage> disks;
    for (const ReplicaId id : ReplicaSet::first(first).ids()) disks[id] = machine(id.value).disk;
    return disks;
  }

  // Returns the first refusal.
  std::string grow_to(std::size_t count) {
    for (int id = static_cast<int>(voters()); id < static_cast<int>(count); ++id) {
      if (std::string refusal = grow(id); !refusal.empty()) return refusal;
    }
    return "";
  }

  bool resumes_after_a_power_cut(const std::vector<int>& ids) {
    for (const int id : ids) crash(id);
    for (const int id : ids) start(id);
    return settle(1s);
  }

  std::string force(int id, const std::vector<ReplicaId>& gone) {
    return ask(id, [&](Raft& raft) { return raft.force_resume(gone); });
  }
};

using FromOne = ClusterOf<1, GrowthLimit>;
using FromThree = ClusterOf<3, GrowthLimit>;
using FromFive = ClusterOf<5, GrowthLimit>;

TEST_F(FromOne, ASecondVoterIsRefusedWithTheWayToMore) {
  EXPECT_THAT(grow_to(3), AllOf(HasSubstr("cannot grow"), HasSubstr("cluster clone FOLDER --replicas 3")));
  EXPECT_EQ(voters(), 1);
}

TEST_F(FromFive, ALearnerDoesNotPassALimitThatFellWhileItWaited) {
  for (const int id : {5, 6, 7, 8})
    EXPECT_EQ(change([=](Raft& raft) { return raft.add_member(ReplicaId(id)); }), "");
  for (const int id : {4, 3}) EXPECT_EQ(shrink(id), "");
  for (const int id : {5, 6, 7, 8}) start(id);
  run_for(1s);
  EXPECT_EQ(voters(), 6);
  EXPECT_THAT(raft(0).why_learner_waits(), HasSubstr("at most 6 voters"));
}

TEST_F(FromThree, SixVotersOutlastTwoOfTheFirstThreeGoingBack) {
  const DiskImage old = machine(0).disk;
  EXPECT_THAT(grow_to(7),
              AllOf(HasSubstr("at most 6 voters"), HasSubstr("cluster clone FOLDER --replicas 7")));
  ASSERT_EQ(voters(), 6);
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, old}, {1, {}}, {2, machine(2).disk}});
}

TEST_F(FromFive, GrowsToNine) {
  EXPECT_EQ(grow_to(9), "");
  EXPECT_EQ(voters(), 9);
}

TEST_F(FromFive, HavingBeenThreeOutlastsTheLogAndLimitsGrowth) {
  for (const int id : {4, 3}) EXPECT_EQ(shrink(id), "");
  commit_kib(200);
  ASSERT_TRUE(resumes_after_a_power_cut({0, 1, 2}));
  EXPECT_THAT(grow_to(7), HasSubstr("at most 6 voters"));
}

TEST_F(FromThree, ShrunkToOneItNeedsLeaveToResumeAndSaysSoBeforehand) {
  EXPECT_EQ(raft(0).resume_risk(), "");
  for (const int id : {2, 1}) EXPECT_EQ(shrink(id), "");
  EXPECT_THAT(raft(0).resume_risk(), HasSubstr("needs `heliostat replica force-resume`"));
  EXPECT_FALSE(resumes_after_a_power_cut({0}));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("run `heliostat replica force-resume`"));
  EXPECT_EQ(force(0, {}), "");
  EXPECT_TRUE(settle());
}

TEST_F(FromFive, ForcedDownToOneItGrowsBackAndOutlastsABackupFromThen) {
  for (const int id : {1, 2, 3, 4}) kill(id);
  run_for(200ms);
  EXPECT_EQ(force(0, {ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4)}), "");
  ASSERT_TRUE(settle());
  const DiskImage alone = machine(0).disk;
  for (const int id : {1, 2, 3, 4}) machine(id).disk = {};
  EXPECT_EQ(grow_to(5), "");
  ASSERT_EQ(voters(), 5);
  ASSERT_TRUE(commit("kept"));
  expect_no_leader_among({{0, alone}});
}

TEST_F(FromThree, WithoutAMajorityItGivesTheWholeCommand) {
  crash(2);
  EXPECT_FALSE(resumes_after_a_power_cut({0, 1}));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("`heliostat replica force-resume 2`"));
}

TEST_F(FromOne, ACloneOfThreeHasTheStateAndOutlastsItsFirstReplicaGoingBack) {
  commit_kib(100);
  ASSERT_TRUE(commit("kept"));
  const DiskImage seed = clone_log(disks_of(1), 1, 3, LogId(9)).value();

  Cluster clone({.replicas = 3});
  for (const int id : {0, 1, 2}) clone.restart_with(id, seed);
  ASSERT_TRUE(clone.settle());
  EXPECT_EQ(clone.history(2).digest, history(0).digest);
  clone.isolate({0});
  clone.restart_with(0, seed);
  EXPECT_FALSE(clone.run_until([&] { return clone.raft(0).leading(); }, 2s));
}

TEST_F(FromThree, ACloneTakesTheBestLogAndNeedsEveryVotersDisk) {
  kill(0);
  ASSERT_TRUE(settle() && commit("kept"));
  EXPECT_THAT(clone_log(disks_of(2), 3, 1, LogId(9)).error().message,
              HasSubstr("data of replica 2 is missing"));
  EXPECT_THAT(clone_log({}, 3, 1, LogId(9)).error().message, HasSubstr("replicas 0, 1, 2"));

  Cluster clone({.replicas = 1});
  clone.restart_with(0, clone_log(disks_of(3), 3, 1, LogId(9)).value());
  ASSERT_TRUE(clone.settle());
  EXPECT_THAT(clone.history(0).payloads, Contains("kept"));
}

}  // namespace
}  // namespace heliostat
