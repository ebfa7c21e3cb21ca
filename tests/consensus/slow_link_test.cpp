// A replica that is far behind on a slow link, while the others need it.
#include "consensus/cluster_fixture.h"

namespace heliostat {
namespace {

std::int64_t payload_bytes(const RaftMessage& message) {
  std::int64_t bytes = 0;
  if (const auto* piece = std::get_if<SnapshotPiece>(&message.body))
    bytes = std::ssize(piece->snapshot.state);
  if (const auto* append = std::get_if<Append>(&message.body)) {
    for (const LogEntry& entry : append->entries) {
      if (const auto* fragment = std::get_if<Fragment>(&entry.content)) bytes += std::ssize(fragment->bytes);
    }
  }
  return bytes;
}

struct Backlog {
  std::int64_t kbps;
  bool in_snapshot;
};

class SlowLink : public testing::TestWithParam<Backlog> {
 protected:
  static constexpr int kSlow = 2;
  static constexpr std::size_t kBacklogBytes = 3 << 20;

  void start(std::size_t replicas) {
    cluster_.emplace(
        ConsensusSettings{.replicas = replicas, .snapshot_every_kib = GetParam().in_snapshot ? 64U : 4096U});
    ASSERT_TRUE(cluster_->settle());
    cluster_->kill(kSlow);
    for (int id = 0; id < static_cast<int>(replicas); ++id) {
      if (id != kSlow && GetParam().in_snapshot) cluster_->history(id).padding = kBacklogBytes;
    }
    ASSERT_TRUE(cluster_->commit(std::string(GetParam().in_snapshot ? 200 << 10 : kBacklogBytes, 'x')));
    cluster_->run_for(1s);
    cluster_->network = [this](int from, int to, const RaftMessage& message) -> std::vector<Duration> {
      if (to != kSlow) return {cluster_->hop};
      Time& free_at = free_at_[from];
      free_at = std::max(free_at, cluster_->now()) + 8000us * payload_bytes(message) / GetParam().kbps;
      return {free_at - cluster_->now() + cluster_->hop};
    };
  }

  void expect_service() {
    const Duration transfer = 8000us * static_cast<std::int64_t>(kBacklogBytes) / GetParam().kbps;
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->leader() >= 0; }, 2 * transfer + 2s));
    EXPECT_TRUE(cluster_->commit("served"));
    EXPECT_EQ(cluster_->referee.breach(), "");
  }

  std::optional<Cluster> cluster_;
  std::map<int, Time> free_at_;  // Each sender has its own queue.
};

TEST_P(SlowLink, TheThirdOfFiveCatchesUp) {
  start(5);
  for (const int id : {3, 4}) cluster_->kill(id);
  cluster_->run_for(1s);
  cluster_->start(kSlow);
  expect_service();
}

TEST_P(SlowLink, AnEmptyReplicaCatchesUpAfterAPowerCut) {
  start(3);
  for (const int id : {0, 1}) cluster_->restart(id);
  cluster_->start(kSlow);
  cluster_->restart_with(kSlow, {});
  expect_service();
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowLink,
                         testing::Values(Backlog{20000, false}, Backlog{8000, false}, Backlog{2000, false},
                                         Backlog{20000, true}, Backlog{8000, true}, Backlog{2000, true},
                                         Backlog{500, false}, Backlog{500, true}, Backlog{250, false},
                                         Backlog{250, true}));

}  // namespace
}  // namespace heliostat
