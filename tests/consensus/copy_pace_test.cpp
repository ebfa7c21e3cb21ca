// Large entries and snapshots under a packet budget.
#include <deque>

#include "base/codec.h"
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

class BudgetedCopies : public testing::TestWithParam<std::int64_t> {
 protected:
  static constexpr std::size_t kPacketBytes = 1448;

  // Five replicas, whose packets are counted.
  void start(std::size_t snapshot_every_kib) {
    cluster_.emplace(ConsensusSettings{.replicas = 5, .snapshot_every_kib = snapshot_every_kib});
    ASSERT_TRUE(cluster_->settle());
    leader_ = cluster_->leader();
    for (const ReplicaId peer : ReplicaSet::first(5).ids())
      cluster_->raft(leader_).keep_to_budget(GetParam(), peer, kPacketBytes);
    cluster_->notes.clear();
    cluster_->network = [this](int from, int /*to*/, const RaftMessage& message) {
      pieces_ += std::holds_alternative<SnapshotPiece>(message.body) ? 1 : 0;
      if (from == leader_) count(encode(message).size());
      return std::vector{cluster_->hop};
    };
  }

  // Only the full ones, as a connection merges the rest.
  void count(std::size_t bytes) {
    last_second_.insert(last_second_.end(), bytes / kPacketBytes, cluster_->now());
    while (!last_second_.empty() && last_second_.front() <= cluster_->now() - 1s) last_second_.pop_front();
    most_packets_ = std::max(most_packets_, std::ssize(last_second_));
  }

  [[nodiscard]] static std::size_t bytes_of_a_second() { return GetParam() * kPacketBytes; }

  void expect_budget_and_leader_kept() {
    EXPECT_LE(most_packets_, GetParam() * 7 / 10);
    EXPECT_GE(most_packets_, GetParam() * 3 / 10);
    EXPECT_EQ(cluster_->leader(), leader_);
    for (const std::string& note : cluster_->notes) EXPECT_FALSE(note.contains("elected")) << note;
    EXPECT_EQ(cluster_->referee.breach(), "");
  }

  std::optional<Cluster> cluster_;
  int leader_ = -1;
  int pieces_ = 0;
  std::deque<Time> last_second_;
  std::ptrdiff_t most_packets_ = 0;
};

TEST_P(BudgetedCopies, ALargeEntryKeepsToTheBudget) {
  start(4096);
  EXPECT_TRUE(cluster_->commit(std::string(bytes_of_a_second() / 2, 'x'), 10s));
  expect_budget_and_leader_kept();
}

TEST_P(BudgetedCopies, ASnapshotKeepsToItAndHoldsUpNoCommit) {
  start(64);
  const int behind = (leader_ + 1) % 5;
  cluster_->kill(behind);
  for (int id = 0; id < 5; ++id) {
    if (id != behind) cluster_->history(id).padding = bytes_of_a_second() * 3 / 2;
  }
  ASSERT_TRUE(cluster_->commit(std::string(4 * bytes_of_a_second(), 'x'), 60s));
  cluster_->run_for(2s);
  most_packets_ = 0;
  cluster_->start(behind);
  cluster_->run_for(1s);
  EXPECT_TRUE(cluster_->commit("small", 5ms));
  EXPECT_TRUE(cluster_->settle(20s));
  EXPECT_GT(pieces_, 0);
  expect_budget_and_leader_kept();
}

TEST_P(BudgetedCopies, AHandOverDoesNotWaitForTheBudget) {
  start(4096);
  cluster_->propose(leader_, std::string(1 << 20, 'x'));
  cluster_->with(leader_, [](Raft& raft) { raft.retire(); });
  EXPECT_TRUE(
      cluster_->run_until([&] { return cluster_->leader() >= 0 && cluster_->leader() != leader_; }, 15ms));
}

INSTANTIATE_TEST_SUITE_P(Budgets, BudgetedCopies, testing::Values(2'000, 4'000));

}  // namespace
}  // namespace heliostat
