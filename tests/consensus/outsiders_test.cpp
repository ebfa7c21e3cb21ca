// The cluster file bounds what an old disk may have missed, and must not keep a sound cluster from resuming.
#include "consensus/changing_cluster.h"
#include "consensus/version_one.h"

namespace heliostat {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

class Outsiders : public ChangingCluster {
 protected:
  using ChangingCluster::ChangingCluster;

  std::map<int, DiskImage> disks_of(std::size_t first) {
    std::map<int, DiskImage> disks;
    for (int id = 0; id < static_cast<int>(first); ++id) disks[id] = machine(id).disk;
    return disks;
  }

  void grow_to(std::size_t count) {
    while (voters() < count) {
      const std::size_t before = voters();
      ASSERT_EQ(grow(static_cast<int>(before)), "");
      ASSERT_EQ(voters(), before + 1);
    }
    ASSERT_TRUE(commit("kept"));
  }

  // As if 0.1.0 had replaced the dead, and added two more. Returns the disks of the first members.
  std::map<int, DiskImage> upgrade(std::size_t founders, ReplicaSet dead) {
    const ReplicaSet first = ReplicaSet::first(founders);
    const ReplicaSet now = ReplicaSet::first(founders + dead.size() + 2) - dead;
    std::map<int, DiskImage> disks;
    for (const ReplicaId id : first.ids()) {
      crash(id.value);
      disks[id.value] = version_one_disk({first});
    }
    run_for(10ms);
    referee = {};
    for (const ReplicaId id : now.ids()) restart_with(id.value, version_one_disk({first, now}));
    EXPECT_TRUE(settle() && commit("kept"));
    return disks;
  }

  bool resumes_after_a_power_cut(const std::vector<int>& ids) {
    for (const int id : ids) crash(id);
    for (const int id : ids) start(id);
    return settle(1s);
  }

  std::string force(int id, ReplicaSet gone) {
    std::vector<ReplicaId> ids;
    std::ranges::copy(gone.ids(), std::back_inserter(ids));
    return ask(id, [&](Raft& raft) { return raft.force_resume(ids); });
  }
};

using FromOne = ClusterOf<1, Outsiders>;
using FromThree = ClusterOf<3, Outsiders>;
using FromFive = ClusterOf<5, Outsiders>;

TEST_F(FromOne, TheFirstOfThreeMayGoBack) {
  const auto old = disks_of(1);
  grow_to(3);
  expect_no_leader_among(old);
}

TEST_F(FromOne, TheFirstOfThreeMayBeWiped) {
  grow_to(3);
  expect_no_leader_among({{0, {}}});
}

TEST_F(FromThree, TheFirstOfSevenMayAllGoBack) {
  const auto old = disks_of(3);
  grow_to(7);
  expect_no_leader_among(old);
}

TEST_F(FromThree, TheFirstOfSevenMayAllBeWiped) {
  grow_to(7);
  expect_no_leader_among({{0, {}}, {1, {}}, {2, {}}});
}

TEST_F(FromThree, OneThatVersionOneRemovedMayJoinTwoOldDisks) { expect_no_leader_among(upgrade(3, {0b100})); }

TEST_F(FromFive, TwoThatVersionOneRemovedMayJoinThreeOldDisks) {
  expect_no_leader_among(upgrade(5, {0b11000}));
}

TEST_F(FromThree, OneCurrentFileAmongTheOldVotersIsEnough) {
  const auto old = disks_of(3);
  grow_to(7);
  for (const int id : {0, 1}) set_in_service(id, ReplicaSet::first(3));
  expect_no_leader_among(old);
}

TEST_F(FromOne, AWipedReplicaLearnsFromRestartedOnesThatItIsBehind) {
  grow_to(3);
  run_for(10ms);
  kill(2);
  restart(1);
  restart_with(0, {});
  EXPECT_FALSE(settle(1s));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("Start or reconnect replica 2"));

  // The command reaches every replica, and must not hand the wiped one a cluster of its own.
  for (const int id : {0, 1}) EXPECT_EQ(force(id, {0b100}), "");
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, Contains("kept"));
}

TEST_F(FromOne, ASpareLearnsButDoesNotVoteUntilEveryFileHasItInService) {
  edits_files = false;
  EXPECT_EQ(grow(1), "");
  EXPECT_THAT(raft(0).why_learner_waits(), HasSubstr("that replicas 0, 1 read has replica 1 as spare"));
  set_in_service(1, ReplicaSet::first(2));
  run_for(200ms);
  EXPECT_THAT(raft(0).why_learner_waits(), HasSubstr("that replica 0 reads has replica 1 as spare"));
  EXPECT_EQ(voters(), 1);

  set_in_service(0, ReplicaSet::first(2));
  ASSERT_TRUE(settle());
  EXPECT_EQ(voters(), 2);
}

TEST_F(FromThree, AFollowersFileHoldsGrowthBackToo) {
  start(3);
  set_in_service(2, ReplicaSet::first(3));
  EXPECT_EQ(grow(3), "");
  EXPECT_EQ(voters(), 3);
  EXPECT_THAT(raft(0).why_learner_waits(), HasSubstr("that replica 2 reads"));
}

TEST_F(FromThree, ARunningVoterThatIsMarkedSpareIsNamedAndADeadOneIsNot) {
  set_in_service(ReplicaSet::first(2));
  EXPECT_THAT(raft(0).why_not_in_service(), HasSubstr("has replica 2 as spare"));
  kill(2);
  run_for(200ms);
  EXPECT_EQ(raft(0).why_not_in_service(), "");
  EXPECT_EQ(grow(3), "");
  EXPECT_EQ(voters(), 4);
}

TEST_F(FromThree, ResumesWithTwoDeadReplicasStillInService) {
  for (const int id : {2, 1}) {
    kill(id);
    run_for(200ms);
    EXPECT_EQ(grow(5 - id), "");
    EXPECT_EQ(shrink(id), "");
  }
  EXPECT_TRUE(resumes_after_a_power_cut({0, 3, 4}));
}

TEST_F(FromOne, ResumesOnceItsIdleOutsidersAreUp) {
  set_in_service(ReplicaSet::first(3));
  EXPECT_FALSE(resumes_after_a_power_cut({0}));
  EXPECT_TRUE(resumes_after_a_power_cut({0, 1, 2}));
}

TEST_F(FromOne, ALearnerThatIsAheadOfItsLeaderDoesNotObject) {
  start(1);
  machine(0).sync = 50ms;
  EXPECT_EQ(ask(0, [](Raft& raft) { return raft.add_member(ReplicaId(1)); }), "");
  const DiskImage unsynced = machine(0).disk;
  run_for(20ms);
  ASSERT_EQ(raft(1).members().size(), 2);
  restart_with(0, unsynced);
  EXPECT_TRUE(settle());
}

TEST_F(FromThree, ShrunkToOneItSaysWhatWouldLetItResume) {
  for (const int id : {2, 1}) EXPECT_EQ(shrink(id), "");
  EXPECT_TRUE(resumes_after_a_power_cut({0, 1, 2}));
  for (const int id : {2, 1}) kill(id);
  EXPECT_FALSE(resumes_after_a_power_cut({0}));
  EXPECT_THAT(raft(0).why_unavailable(), AllOf(HasSubstr("Start or reconnect replicas 1, 2"),
                                               HasSubstr("`spare = true`"), HasSubstr("force-resume 1 2`")));
  set_in_service(ReplicaSet::first(1));
  EXPECT_TRUE(settle());
}

TEST_F(FromThree, WithoutAMajorityItGivesTheWholeCommandAndNamesASilentVoterThatIsSpare) {
  kill(2);
  EXPECT_FALSE(resumes_after_a_power_cut({0, 1}));
  EXPECT_THAT(raft(0).why_unavailable(),
              AllOf(HasSubstr("`heliostat replica force-resume 2`"), testing::Not(HasSubstr("spare"))));
  set_in_service(1, ReplicaSet::first(2));
  EXPECT_FALSE(settle());
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("has replica 2 as spare, and no supervisor starts"));
}

TEST_F(FromThree, AForcedResumeOverridesSilentOutsiders) {
  set_in_service(ReplicaSet::first(6));
  kill(2);
  EXPECT_FALSE(resumes_after_a_power_cut({0, 1}));
  EXPECT_EQ(force(0, {0b100}), "");
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("force-resume 2 3 4 5`"));
  EXPECT_EQ(force(0, {0b111100}), "");
  EXPECT_TRUE(settle());
}

TEST_F(FromOne, ARemovedReplicaThatIsWipedLeavesTheOthersInPeace) {
  grow_to(4);
  EXPECT_EQ(shrink(0), "");
  ASSERT_TRUE(settle());
  const Token term = raft(leader()).term();
  restart_with(0, {});
  run_for(2s);
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("a newer log on replicas 1, 2, 3"));
  ASSERT_TRUE(commit("more"));
  EXPECT_EQ(raft(leader()).term(), term);
  EXPECT_TRUE(resumes_after_a_power_cut({1, 2, 3}));
}

}  // namespace
}  // namespace heliostat
