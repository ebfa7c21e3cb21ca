// Which log a clone takes, when one replica was forced alone and the others were later forced without it.
#include "control/consensus/clone.h"

#include "consensus/cluster_fixture.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

// The replica that is given up, and how many resumes it and the survivors had forced before their last.
using TwoBranches = std::tuple<int, int, int>;

class CloneOfTwoBranches : public Three, public testing::WithParamInterface<TwoBranches> {
 protected:
  void SetUp() override {
    Three::SetUp();
    ASSERT_TRUE(commit("shared") && settle());
    const auto [given_up, its_resumes, their_resumes] = GetParam();
    survivors = {(given_up + 1) % 3, (given_up + 2) % 3};
    serve_alone({given_up}, its_resumes, "given up");
    serve_alone(survivors, their_resumes, "kept");
    for (const int id : {0, 1, 2}) disks[ReplicaId(id)] = machine(id).disk;
  }

  void serve_alone(const std::vector<int>& side, int earlier_resumes, const std::string& payload) {
    std::vector<ReplicaId> gone;
    for (const int id : {0, 1, 2}) {
      crash(id);
      if (std::ranges::count(side, id) == 0) gone.emplace_back(id);
    }
    run_for(10ms);
    for (const int id : side) start(id);
    Token above;
    for (int i = 0; i < earlier_resumes; ++i) above = start_generation(above, ReplicaId(0), 1);
    ASSERT_EQ(ask(side[0], [&](Raft& raft) { return raft.force_resume(gone, above, now()); }), "");
    ASSERT_TRUE(settle() && commit(payload) && settle());
  }

  std::vector<int> survivors;
  std::map<ReplicaId, DiskImage> disks;
};

TEST_P(CloneOfTwoBranches, TakesTheOneThatWasForcedLast) {
  const Result<DiskImage> folder = clone_log(disks, 3, 1, LogId(9));
  ASSERT_TRUE(folder) << folder.error().message;
  Cluster clone({.replicas = 1});
  clone.restart_with(0, *folder);
  ASSERT_TRUE(clone.settle());
  EXPECT_THAT(clone.history(0).payloads, testing::ElementsAre("shared", "kept"));
}

TEST_P(CloneOfTwoBranches, DoesNotFallBackOnTheOtherWhenASurvivorIsMissing) {
  disks.erase(ReplicaId(survivors[1]));
  const Result<DiskImage> folder = clone_log(disks, 3, 1, LogId(9));
  ASSERT_FALSE(folder);
  EXPECT_THAT(folder.error().message, testing::HasSubstr(fmt::format("replica {} is missing", survivors[1])));
}

INSTANTIATE_TEST_SUITE_P(EveryOrder, CloneOfTwoBranches,
                         testing::Combine(testing::Range(0, 3), testing::Range(0, 3), testing::Range(0, 3)));

TEST(CloneAfterPowerCuts, PassesOverAFormerVoterThatIsManyBranchesBehind) {
  for (const int former : {0, 3}) {
    Cluster cluster({.replicas = 4});
    ASSERT_TRUE(cluster.settle() && cluster.commit("a"));
    cluster.with(cluster.leader(), [&](Raft& raft) { EXPECT_TRUE(raft.remove_member(ReplicaId(former))); });
    cluster.run_for(1s);
    cluster.crash(former);
    for (std::size_t cut = 0; cut <= Branches::kMostKept; ++cut) {
      for (const int id : {1, 2, 3 - former}) cluster.restart(id);
      ASSERT_TRUE(cluster.settle() && cluster.commit(std::to_string(cut)) && cluster.settle());
    }
    std::map<ReplicaId, DiskImage> disks;
    for (const int id : {0, 1, 2, 3}) disks[ReplicaId(id)] = cluster.machine(id).disk;
    EXPECT_EQ(members_to_clone(disks, 4).value().branches, cluster.raft(1).latest_members().branches);
  }
}

}  // namespace
}  // namespace heliostat
