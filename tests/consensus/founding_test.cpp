// Empty replicas found no log by themselves, and a log that was founded anew is never mixed with the last.
#include "consensus/changing_cluster.h"
#include "control/consensus/clone.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Founders : public ClusterOf<3, ChangingCluster> {
 protected:
  bool any_leads(const std::vector<int>& ids) {
    return run_until([&] { return std::ranges::any_of(ids, [&](int id) { return raft(id).leading(); }); },
                     2s);
  }
  void found_anew() {
    for (const int id : {0, 1, 2}) crash(id);
    run_for(10ms);
    for (const int id : {0, 1, 2}) restart_with(id, {});
    ASSERT_EQ(ask(0, [&](Raft& raft) { return raft.force_resume({}, {}, now()); }), "");
    ASSERT_TRUE(settle() && commit("new") && settle());
  }
  void expect_only_the_new_log_at(int id) {
    ASSERT_TRUE(settle());
    EXPECT_THAT(history(id).payloads, ElementsAre("new"));
    EXPECT_EQ(history(id).digest, history(leader()).digest);
    EXPECT_EQ(raft(id).log_id(), raft(leader()).log_id());
  }
};

TEST_F(Founders, ShareOneIdentityThatOutlastsRestartsAndSnapshots) {
  ASSERT_TRUE(commit("a") && settle());
  const LogId id = raft(0).log_id();
  ASSERT_NE(id, LogId());
  for (const int kib : {0, 200}) {
    commit_kib(kib);
    ASSERT_TRUE(settle());
    for (const int each : {0, 1, 2}) restart(each);
    for (const int each : {0, 1, 2}) EXPECT_EQ(raft(each).log_id(), id);
    ASSERT_TRUE(settle());
  }
}

TEST_F(Founders, ThatWereReplacedWaitToBeAddedWhenTheyReturnEmpty) {
  ASSERT_TRUE(commit("kept"));
  for (const int id : {3, 4}) EXPECT_EQ(grow(id), "");
  for (const int id : {0, 1, 2}) {
    EXPECT_EQ(shrink(id), "");
    ASSERT_TRUE(settle());
  }
  for (const int id : {0, 1, 2}) restart_with(id, {});
  EXPECT_FALSE(any_leads({0, 1, 2}));
  EXPECT_EQ(change([](Raft& raft) { return raft.add_member(ReplicaId(0)); }), "");
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, ElementsAre("kept"));
}

TEST_F(Founders, TwoThatAreEmptyDoNotElectAThirdThatNeverHeardOfItsRemoval) {
  const DiskImage before = machine(2).disk;
  for (const int id : {3, 4}) EXPECT_EQ(grow(id), "");
  isolate({0, 1, 2});
  for (const int id : {0, 1}) restart_with(id, {});
  restart_with(2, before);
  EXPECT_FALSE(any_leads({0, 1, 2}));
}

TEST_F(Founders, MostOfWhomAreEmptyGoOnOnlyWhenForcedAndThenKeepWhatIsLeft) {
  ASSERT_TRUE(commit("kept") && settle());
  const LogId id = raft(0).log_id();
  for (const int each : {0, 1}) restart_with(each, {});
  EXPECT_FALSE(any_leads({0, 1, 2}));
  EXPECT_THAT(raft(2).why_unavailable(), HasSubstr("missing from the data folder of replicas 0, 1"));
  EXPECT_EQ(ask(0, [](Raft& raft) { return raft.force_resume({}); }), "");
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, ElementsAre("kept"));
  EXPECT_EQ(raft(0).log_id(), id);
}

TEST_F(Founders, AForcedResumeOnEmptyDisksFoundsAnotherLog) {
  const LogId first = raft(0).log_id();
  found_anew();
  EXPECT_NE(raft(0).log_id(), first);
  EXPECT_NE(raft(0).log_id(), LogId());
}

TEST_F(Founders, ASpareFoundsALogAloneIfEveryFounderIsGone) {
  for (const int id : {0, 1, 2}) crash(id);
  start(3);
  EXPECT_EQ(ask(3, [](Raft& raft) { return raft.force_resume({ReplicaId(0), ReplicaId(1), ReplicaId(2)}); }),
            "");
  ASSERT_TRUE(any_leads({3}));
  EXPECT_EQ(raft(3).committed_members().voters, ReplicaSet::of(ReplicaId(3)));
}

TEST_F(Founders, ALeaderNeverOverwritesALaterLogThatItsLearnerFounded) {
  ASSERT_TRUE(commit("first"));
  isolate({3});
  start(3);
  EXPECT_EQ(ask(3,
                [&](Raft& raft) {
                  return raft.force_resume({ReplicaId(0), ReplicaId(1), ReplicaId(2)}, {}, now());
                }),
            "");
  ASSERT_TRUE(any_leads({3}) && commit("second"));
  EXPECT_EQ(ask(0, [](Raft& raft) { return raft.add_member(ReplicaId(3)); }), "");
  heal();
  run_for(2s);
  EXPECT_THAT(history(3).payloads, ElementsAre("second"));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("force-resume"));

  restart_with(3, {});
  EXPECT_EQ(ask(0, [&](Raft& raft) { return raft.force_resume({}, {}, now()); }), "");
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(3).payloads, ElementsAre("first"));
}

TEST_F(Founders, ADiskOfTheEarlierLogIsSetAsideAndCaughtUp) {
  commit_kib(200);
  const DiskImage old = machine(2).disk;
  ASSERT_TRUE(old.contains(kSnapshotFile));
  found_anew();
  restart_with(2, old);
  expect_only_the_new_log_at(2);
  const DiskImage& disk = machine(2).disk;
  const DiskImage aside{{kLogFiles[0], disk.at(kGivenUpLogFile)},
                        {kSnapshotFile, disk.at(kGivenUpSnapshotFile)}};
  EXPECT_EQ(recover(aside, {ReplicaSet::first(3)})->log.last(),
            recover(old, {ReplicaSet::first(3)})->log.last());

  for (const int id : {0, 1, 2}) restart(id);
  expect_only_the_new_log_at(2);
}

// Nothing that knew of the earlier log's generation was left to tell the new one.
TEST_F(Founders, ADiskOfTheEarlierLogGivesWayThoughItsGenerationIsLater) {
  const Token high = start_generation(start_generation(raft(0).term(), ReplicaId(0), 1), ReplicaId(0), 1);
  EXPECT_EQ(ask(0, [&](Raft& raft) { return raft.force_resume({}, high, now()); }), "");
  ASSERT_TRUE(settle() && commit("old") && settle());
  const DiskImage old = machine(2).disk;
  found_anew();
  const Token term = raft(0).term();
  ASSERT_LT(term, high);
  isolate({2});
  restart_with(2, old);
  run_for(200ms);
  heal();
  expect_only_the_new_log_at(2);
  EXPECT_EQ(raft(0).term(), term);
  for (const int id : {0, 1, 2}) restart(id);
  expect_only_the_new_log_at(2);
}

TEST_F(Founders, ADiskOfTheEarlierLogSaysSoThoughItsVotersWereOthers) {
  const Token high = start_generation(start_generation(raft(0).term(), ReplicaId(0), 1), ReplicaId(0), 1);
  EXPECT_EQ(ask(0, [&](Raft& raft) { return raft.force_resume({}, high, now()); }), "");
  ASSERT_TRUE(settle());
  for (const int id : {0, 1}) {
    ASSERT_EQ(grow(id + 3), "");
    ASSERT_EQ(shrink(id), "");
  }
  const DiskImage old = machine(2).disk;
  for (const int id : {3, 4}) crash(id);
  found_anew();
  for (const int id : {0, 1}) restart(id);
  restart_with(2, old);
  run_for(1s);
  for (const int id : {0, 1, 2})
    EXPECT_THAT(raft(id).why_unavailable(),
                HasSubstr("replica 2 holds a log that a forced resume has replaced"));
}

TEST_F(Founders, ADiskOfTheEarlierLogCountsAsEmptyAfterAPowerCut) {
  commit_kib(20);
  const DiskImage old = machine(0).disk;
  found_anew();
  for (const int id : {1, 2}) restart(id);
  restart_with(0, old);
  expect_only_the_new_log_at(0);
}

TEST_F(Founders, ACloneLeavesOutAFolderOfTheEarlierLog) {
  commit_kib(20);
  std::map<ReplicaId, DiskImage> disks{{ReplicaId(3), machine(0).disk}};
  found_anew();
  for (const int id : {0, 1, 2}) disks[ReplicaId(id)] = machine(id).disk;
  Cluster clone({.replicas = 1});
  clone.restart_with(0, clone_log(disks, 3, 1, LogId(9)).value());
  ASSERT_TRUE(clone.settle());
  EXPECT_THAT(clone.history(0).payloads, ElementsAre("new"));
  EXPECT_EQ(clone.raft(0).log_id(), LogId(9));

  disks[ReplicaId(1)] = disks[ReplicaId(3)];
  EXPECT_THAT(clone_log(disks, 3, 1, LogId(9)).error().message, HasSubstr("data of replica 1 is missing"));
}

TEST_F(Founders, ACloneMayBeCopiedOverTheOldFolder) {
  for (int boots = 0; boots < 2; ++boots) {
    for (const int id : {0, 1, 2}) restart(id);
    ASSERT_TRUE(settle() && commit(fmt::format("after boot {}", boots)) && settle());
    std::map<ReplicaId, DiskImage> disks;
    for (const int id : {0, 1, 2}) disks[ReplicaId(id)] = machine(id).disk;
    DiskImage folder = clone_log(disks, 3, 1, LogId(9)).value();
    folder.insert(machine(0).disk.begin(), machine(0).disk.end());
    Cluster clone({.replicas = 1});
    clone.restart_with(0, folder);
    ASSERT_TRUE(clone.settle());
    EXPECT_EQ(clone.history(0).digest, history(0).digest);
  }
}

TEST_F(Founders, OneThatHeardTheLastLeaderStillFoundsAnotherLog) {
  const LogId first = raft(0).log_id();
  network = [&](int, int, const RaftMessage& message) {
    const auto* append = std::get_if<Append>(&message.body);
    return append != nullptr && !append->entries.empty() ? std::vector<Duration>() : std::vector{hop};
  };
  restart_with(1, {});
  ASSERT_TRUE(run_until([&] { return raft(1).leader().has_value(); }));
  for (const int id : {0, 2}) crash(id);
  run_for(500ms);
  network = nullptr;
  EXPECT_EQ(ask(1, [](Raft& raft) { return raft.force_resume({ReplicaId(0), ReplicaId(2)}); }), "");
  ASSERT_TRUE(run_until([&] { return raft(1).log_id() != LogId(); }));
  EXPECT_NE(raft(1).log_id(), first);
}

TEST_F(Founders, TwoLogsOfOneGenerationHaveNothingToDoWithEachOther) {
  ASSERT_TRUE(commit("kept") && settle());
  Cluster other({.replicas = 3}, 2);
  ASSERT_TRUE(other.settle() && other.commit("a") && other.commit("b") && other.settle());
  restart_with(2, other.machine(2).disk);
  run_for(1s);
  EXPECT_FALSE(raft(2).trusted());
  EXPECT_THAT(raft(2).why_unavailable(), HasSubstr("different histories"));
  EXPECT_TRUE(commit("more"));
}

}  // namespace
}  // namespace heliostat
