// Old disks, empty disks, and what it takes to resume.
#include <gtest/gtest-spi.h>

#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

auto force_without(const std::vector<ReplicaId>& gone) {
  return [=](Raft& raft) { return raft.force_resume(gone); };
}

TEST_F(Single, ResumesFromItsOwnDisk) {
  ASSERT_TRUE(commit("a"));
  restart(0);
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(0).payloads, ElementsAre("a"));
}

TEST_F(Single, WaitsForAnOperatorIfItsDiskIsDamaged) {
  commit_kib(100);
  machine(0).disk["snapshot"].back() ^= 1;
  restart(0);
  EXPECT_FALSE(settle(1s));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("damage was found on the disk of replica 0"));
  EXPECT_EQ(ask(0, force_without({})), "");
  EXPECT_TRUE(settle());
}

// Plain Raft would elect 1 or 2 here, and lose the entry.
TEST_F(Three, KeepsACommitWhenOneHolderIsCutOffAndTheOtherHasAnOldDisk) {
  const DiskImage old = machine(1).disk;
  isolate({2});
  ASSERT_TRUE(commit("a"));
  heal();
  isolate({0});
  restart_with(1, old);
  run_for(2s);
  EXPECT_EQ(leader(), -1);
  EXPECT_THAT(raft(2).why_unavailable(), HasSubstr("replica 1 restarted"));
  EXPECT_THAT(raft(2).why_unavailable(), HasSubstr("Start or reconnect replica 0"));

  heal();
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(1).payloads, ElementsAre("a"));
}

TEST_F(Three, DoesNotLetADeposedLeaderCommitThroughAReplicaThatForgotTheNewTerm) {
  isolate({0});
  with(0, [](Raft& raft) { raft.expect_pause(5s); });  // Keeps it from stepping down.
  time_until_successor();
  ASSERT_TRUE(commit("new"));
  heal();
  isolate({1});
  restart_with(2, {});
  propose(0, "stale");
  run_for(1s);
  EXPECT_EQ(raft(2).leader(), ReplicaId(0));
  EXPECT_FALSE(raft(2).trusted());
  EXPECT_THAT(history(0).payloads, ElementsAre());

  heal();
  run_for(100ms);
  ASSERT_TRUE(settle());
  EXPECT_EQ(history(0).payloads.at(0), "new");
}

TEST_F(Five, SurvivesWipingEveryDiskInTurnWithOneElection) {
  commit_kib(200);
  for (const int id : {4, 3, 2, 1, 0}) {
    kill(id);
    restart_with(id, {});
    ASSERT_TRUE(settle());
    commit_kib(1);
  }
  EXPECT_EQ(referee.elections(), 2);
}

TEST_F(Five, ResumesByItselfAfterAPowerCutThatAlsoCostTwoDisks) {
  const DiskImage old = machine(1).disk;
  isolate({3, 4});
  ASSERT_TRUE(commit("a"));
  for (const int id : {0, 1, 2, 3, 4}) crash(id);
  heal();
  restart_with(0, {});
  restart_with(1, old);
  for (const int id : {3, 4}) start(id);
  EXPECT_FALSE(settle(1s));

  start(2);
  ASSERT_TRUE(settle(200ms));
  EXPECT_THAT(history(0).payloads, ElementsAre("a"));
}

TEST_F(Five, StallsWithTwoDeadAndAThirdRestartedUntilForced) {
  ASSERT_TRUE(commit("a"));
  kill(3);
  kill(4);
  EXPECT_THAT(ask(1, force_without({ReplicaId(3)})), HasSubstr("replica 0 is leading"));
  restart(2);
  run_for(1s);
  EXPECT_EQ(leader(), -1);

  EXPECT_THAT(ask(2, force_without({ReplicaId(1)})), HasSubstr("replica 1 is not gone"));
  EXPECT_THAT(ask(2, force_without({ReplicaId(99)})), HasSubstr("replica ids are below"));
  EXPECT_EQ(ask(2, force_without({ReplicaId(3), ReplicaId(4)})), "");
  ASSERT_TRUE(settle());
  EXPECT_EQ(raft(leader()).committed_members().voters, ReplicaSet::first(3));
  EXPECT_THAT(history(2).payloads, ElementsAre("a"));
}

TEST_F(Five, AForcedResumeKeepsTheBestSurvivingLogWhicheverReplicaIsAsked) {
  isolate({4});
  ASSERT_TRUE(commit("a"));
  run_for(10ms);
  for (const int id : {0, 1, 2}) crash(id);
  heal();
  run_for(200ms);
  EXPECT_EQ(ask(4, force_without({ReplicaId(0), ReplicaId(1), ReplicaId(2)})), "");
  ASSERT_TRUE(settle());
  EXPECT_EQ(leader(), 3);
  EXPECT_THAT(history(4).payloads, ElementsAre("a"));
}

class ThreeInPowerCuts : public Three {
 protected:
  void cut_power() {
    for (const int id : {0, 1, 2}) restart(id);
    ASSERT_TRUE(settle());
  }
  // Only the winner stores the entries that open these terms.
  void fail_many_elections() {
    network = [&](int, int, const RaftMessage& message) {
      return std::holds_alternative<Append>(message.body) ? std::vector<Duration>{} : std::vector{hop};
    };
    for (const int id : {0, 1, 2}) restart(id);
    run_for(6s);
    network = {};
  }
  // Plays a history, and abandons it for one with another payload. Its best disk then returns in a power cut.
  // If nobody leads, that disk is emptied, as the operator is told to.
  std::vector<std::string> payloads_after_abandoning(const std::function<void()>& play) {
    EXPECT_TRUE(commit("first") && settle());
    const std::map<int, DiskImage> copies{{0, machine(0).disk}, {1, machine(1).disk}, {2, machine(2).disk}};
    play();
    const int best = std::ranges::max(
        {0, 1, 2}, {}, [&](int id) { return raft(id).latest_members().branches.last().first.index; });
    const DiskImage abandoned = machine(best).disk;
    for (const auto& [id, copy] : copies) restart_with(id, copy);
    referee = {};
    EXPECT_TRUE(settle() && commit("kept") && settle());
    for (const int id : {0, 1, 2}) restart(id);
    restart_with(best, abandoned);
    referee = {};
    if (!settle()) {
      EXPECT_THAT(raft(best).why_unavailable(), HasSubstr("different histories"));
      restart_with(best, {});
      EXPECT_TRUE(settle());
    }
    return history(best).payloads;
  }
};

TEST_F(ThreeInPowerCuts, ResumeAfterMoreFailedElectionsThanALogLists) {
  ASSERT_TRUE(commit("first") && settle());
  fail_many_elections();
  ASSERT_GT(referee.elections(), Branches::kMostKept + 1);
  ASSERT_TRUE(settle());
  for (const int id : {0, 1, 2}) EXPECT_THAT(history(id).payloads, ElementsAre("first"));
}

// Expected to fail (bug 5163). That disk looks just like the winner's in the test above.
TEST_F(ThreeInPowerCuts, LoseNothingToAnAbandonedHistoryOfFailedElections) {
  const std::vector<std::string> payloads = payloads_after_abandoning([&] { fail_many_elections(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(payloads, Contains("kept")), "kept");
}

// The parameter is the number of power cuts between the old disk and the others, less two.
class ThreeBesideAnOldDisk : public ThreeInPowerCuts, public testing::WithParamInterface<std::size_t> {};

// Bug 5161. One more branch can put the old disk out of one voter's sight, and not of the other's.
TEST_P(ThreeBesideAnOldDisk, ResumeThoughOneLacksTheLastElection) {
  ASSERT_TRUE(commit("first") && settle());
  const DiskImage old = machine(2).disk;
  for (std::size_t cut = 0; cut < GetParam(); ++cut) cut_power();
  ASSERT_TRUE(commit("last") && settle());
  const DiskImage before_last_election = machine(1).disk;
  cut_power();

  restart(0);
  restart_with(1, before_last_election);
  restart_with(2, old);

  ASSERT_TRUE(settle());
  for (const int id : {0, 1, 2}) EXPECT_THAT(history(id).payloads, ElementsAre("first", "last"));
}

TEST_P(ThreeBesideAnOldDisk, LoseNothingToAnAbandonedHistoryOfPowerCuts) {
  const auto cut_power_often = [&] {
    for (std::size_t cut = 0; cut < GetParam() + 2; ++cut) cut_power();
  };
  EXPECT_THAT(payloads_after_abandoning(cut_power_often), ElementsAre("first", "kept"));
}

INSTANTIATE_TEST_SUITE_P(OfAnyAge, ThreeBesideAnOldDisk,
                         testing::Range<std::size_t>(0, Branches::kMostKept + 2));

// The parameter is the KiB that the log holds. The larger is sent as a snapshot, and the other in parts.
class ThreeAfterManyPowerCuts : public Three, public testing::WithParamInterface<int> {
 protected:
  // The first part of the log that a replica is sent then has none of the branches that the leader lists.
  void SetUp() override {
    Three::SetUp();
    commit_kib(GetParam());
    for (std::size_t cut = 0; cut < Branches::kMostKept; ++cut) {
      for (const int id : {0, 1, 2}) restart(id);
      ASSERT_TRUE(settle());
    }
    ASSERT_TRUE(commit("last"));
  }
  void TearDown() override {
    EXPECT_THAT(notes, Not(Contains(HasSubstr("another history"))));
    Three::TearDown();
  }
};

TEST_P(ThreeAfterManyPowerCuts, CatchesUpAnEmptyDisk) {
  const int emptied = (leader() + 1) % 3;
  restart_with(emptied, {});
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(emptied).payloads, Contains("last"));
}

TEST_P(ThreeAfterManyPowerCuts, ResumesBesideAnEmptyDisk) {
  restart(0);
  restart(1);
  restart_with(2, {});
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(2).payloads, Contains("last"));
}

TEST_P(ThreeAfterManyPowerCuts, AddsAVoter) {
  start(3);
  EXPECT_EQ(ask(leader(), [](Raft& raft) { return raft.add_member(ReplicaId(3)); }), "");
  ASSERT_TRUE(settle());
  EXPECT_THAT(history(3).payloads, Contains("last"));
}

INSTANTIATE_TEST_SUITE_P(OfAnyLength, ThreeAfterManyPowerCuts, testing::Values(40, 200));

}  // namespace
}  // namespace heliostat
