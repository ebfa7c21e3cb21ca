// The cost of a commit, snapshots and large payloads. All times are virtual.
#include "consensus/cluster_fixture.h"
#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

std::size_t bytes_on(const DiskImage& disk) {
  std::size_t total = 0;
  for (const auto& [name, bytes] : disk) total += bytes.size();
  return total;
}

TEST_F(Five, CommitsInOneRoundTripAndOneSync) {
  run_for(1ms);
  propose(0, "a");
  EXPECT_EQ(time_until([&] { return !history(0).payloads.empty(); }), 2 * hop + machine(0).sync);
}

TEST_F(Five, SpendsOneMessageEachWayPerFollowerOnAnEntry) {
  run_for(10ms);
  const std::size_t start = messages_sent;
  run_for(100ms);
  const std::size_t idle = messages_sent - start;
  for (int i = 0; i < 100; ++i) {
    propose(0, "a");
    run_for(1ms);
  }
  EXPECT_LE(messages_sent - start, 2 * idle + std::size_t{100} * 8);
}

TEST_F(Five, IsNotSlowedByTwoSlowDisksEvenIfOneIsTheLeaders) {
  machine(0).sync = machine(1).sync = 300ms;
  const Time start = now();
  commit_kib(1000);
  EXPECT_LT(now() - start, 1000 * 710us);
  EXPECT_TRUE(settle());
  EXPECT_EQ(referee.elections(), 1);
}

TEST_F(Three, SendsASnapshotToAFollowerThatFellOffTheLog) {
  isolate({2});
  commit_kib(3000);
  heal();
  ASSERT_TRUE(settle());
  EXPECT_EQ(history(2).restores, 1);
  EXPECT_EQ(history(2).digest, history(0).digest);
}

TEST_F(Three, SendsALargeSnapshotInPiecesThoughSomeAreLostOrRepeated) {
  constexpr std::size_t kPadding = 3 << 20;
  history(0).padding = kPadding;
  isolate({2});
  commit_kib(200);
  std::size_t pieces = 0;
  network = [&](int, int, const RaftMessage& message) -> std::vector<Duration> {
    const auto* piece = std::get_if<SnapshotPiece>(&message.body);
    if (piece == nullptr) return {hop};
    EXPECT_LE(piece->snapshot.state.size(), 256 << 10);
    if (++pieces == 5) return {};
    return {hop, 2 * hop};
  };
  heal();
  ASSERT_TRUE(settle());
  EXPECT_EQ(pieces, 15 + 13);  // It goes twice, and the first pieces are small.
  EXPECT_EQ(history(2).padding, kPadding);
  EXPECT_EQ(history(2).digest, history(0).digest);
}

TEST_F(Single, TakesNoSnapshotOfAStateThatGrowsWithTheLogUntilItShrinks) {
  for (int kib = 0; kib < 500; ++kib) {
    history(0).claimed_bytes += 1024;
    commit_kib(1);
  }
  EXPECT_FALSE(machine(0).disk.contains(kSnapshotFile));
  history(0).claimed_bytes = 0;
  EXPECT_TRUE(run_until([&] { return machine(0).disk.contains(kSnapshotFile); }));
}

TEST_F(Three, KeepsDiskUseFlat) {
  commit_kib(200);
  const std::size_t early = bytes_on(machine(1).disk);
  commit_kib(5000);
  EXPECT_LT(bytes_on(machine(1).disk), early + 100);
}

TEST_F(Three, ReplicatesAHugePayloadInShortMessagesAndGivesTheSpaceBack) {
  std::size_t most_entries = 0;
  network = [&](int, int, const RaftMessage& message) {
    if (const auto* append = std::get_if<Append>(&message.body)) {
      most_entries = std::max(most_entries, append->entries.size());
    }
    return std::vector{hop};
  };
  std::string huge;
  huge.resize(50'000'000, 'x');
  for (std::size_t i = 0; i < huge.size(); i += 4099) huge[i] = static_cast<char>(i);
  ASSERT_TRUE(commit(huge));
  ASSERT_TRUE(settle());
  EXPECT_TRUE(history(2).payloads.back() == huge);
  EXPECT_LE(most_entries, 10);

  commit_kib(300);
  EXPECT_LT(bytes_on(machine(1).disk), 200'000);
}

}  // namespace
}  // namespace heliostat
