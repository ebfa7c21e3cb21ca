// Founders that were all replaced run again from old disks, and elect a leader that only the switches refuse.
#include "consensus/changing_cluster.h"

namespace heliostat {
namespace {

class ReplacedVoters : public ClusterOf<3, ChangingCluster>, public testing::WithParamInterface<int> {
 protected:
  void TearDown() override {}  // The referee allows only one history.

  int leader_among(const std::vector<int>& ids) {
    const auto found = std::ranges::find_if(ids, [&](int id) { return up(id) && raft(id).leading(); });
    return found == ids.end() ? -1 : *found;
  }
  void depose_until_term(const std::vector<int>& ids, Token term) {
    while (run_until([&] { return leader_among(ids) >= 0; }) && raft(leader_among(ids)).term() < term) {
      const int id = leader_among(ids);
      kill(id);
      start(id);
      run_for(500ms);
    }
  }

  const std::vector<int> founders_{0, 1, 2};
  const std::vector<int> voters_{3, 4, 5};
};

// The parameter is by how many terms the founders are ahead.
TEST_P(ReplacedVoters, OneThatIsAddedAgainLeavesTheOthersAndDoesNotUnseatEveryLeader) {
  std::map<int, DiskImage> old;
  for (const int id : founders_) old[id] = machine(id).disk;
  for (const int id : founders_) {
    ASSERT_EQ(grow(id + 3), "");
    ASSERT_EQ(shrink(id), "");
  }
  ASSERT_TRUE(commit("kept"));
  depose_until_term(voters_, Token(6));
  for (const int id : founders_) restart_with(id, old[id]);
  depose_until_term(founders_, Token(6 + GetParam()));
  restart_with(0, {});
  run_for(500ms);

  ASSERT_EQ(ask(leader_among(voters_), [](Raft& raft) { return raft.add_member(ReplicaId(0)); }), "");
  run_for(2s);
  const Token term = raft(3).term();
  run_for(1s);
  EXPECT_EQ(raft(3).term(), term);
  EXPECT_TRUE(raft(3).committed_members().voters.has(ReplicaId(0)));
  EXPECT_THAT(history(0).payloads, testing::Contains("kept"));
}

INSTANTIATE_TEST_SUITE_P(Terms, ReplacedVoters, testing::Range(-2, 3));

}  // namespace
}  // namespace heliostat
