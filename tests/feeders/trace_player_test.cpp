#include "emulation/feeders/trace_player.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class TracePlayerTest : public testing::Test {
 protected:
  void offer(Duration start, Duration length, int src, int dst, Rate rate = gbps(80)) {
    rows_.push_back(
        {start, length, rate * std::max<Duration>(length, 1us), rows_.size(), TorId(src), TorId(dst)});
  }

  std::deque<ArrivalBatch> play() {
    trace_ = Trace::from_rows(rows_, kTors).value();
    TracePlayer player(site_, HostId(0), trace_->rows(TorId(0), TorId(kTors / 2)), kStart);
    std::deque<ArrivalBatch> batches;
    while (player.next_due()) player.play(batches);
    return batches;
  }

  static constexpr int kTors = 64;
  const Site site_{Fabric{.tors = kTors}, {.tors = kTors, .hosts = 2}};
  std::vector<TraceRow> rows_;
  std::optional<Trace> trace_;
};

TEST_F(TracePlayerTest, StepsFollowEachOtherAreToldWithinOneReadAndAddUp) {
  Random random(1);
  for (int row = 0; row < 4000; ++row) {
    const Duration length = row % 5 == 0 ? 0us : 1us * random.between(1, std::int64_t{8} << random.below(14));
    offer(1us * random.between(0, 100'000), length, row % 8, 32 + row % 7, gbps(random.between(1, 2000)));
  }
  Bytes bytes;
  std::map<TorId, Duration> told_until;
  std::map<std::uint32_t, std::int64_t> rates;
  for (const ArrivalBatch& batch : play()) {
    ASSERT_TRUE(batch.well_formed());
    bytes += batch.bytes();
    for (const ArrivalStep& step : batch.steps) {
      EXPECT_LE(step.end, batch.read_at);
      EXPECT_LE(batch.read_at.value_or(1h) - step.end, 250us);
      EXPECT_LE(step.end - step.start, 5ms);
      EXPECT_GE(step.start, std::exchange(told_until.try_emplace(step.src, -1s).first->second, step.end));
    }
    for (const ArrivalEdge& edge : batch.edges) rates[edge.key()] += edge.change.value;
  }
  EXPECT_EQ(bytes, trace_->bytes());
  for (const auto& [pair, rate] : rates) EXPECT_EQ(rate, 0);
}

TEST_F(TracePlayerTest, ManyRowsThatStartTogetherAreToldAtTheNextRead) {
  for (int src = 0; src < 32; ++src) offer(1h + 10us, 10ms, src, 40);
  const ArrivalBatch first = play().at(0);
  EXPECT_EQ(first.read_at, 1h + 62'500ns);
  EXPECT_EQ(first.edges.size(), 32);
}

TEST_F(TracePlayerTest, APairThatKeepsSwingingCutsAStepOnlyIfItsRateDoublesOrHalves) {
  const std::vector<std::pair<Duration, int>> levels{{1ms, 80},   {31ms, 110}, {34ms, 80}, {37ms, 170},
                                                     {41ms, 130}, {72ms, 100}, {76ms, 0}};
  for (std::size_t at = 0; at + 1 < levels.size(); ++at)
    offer(levels[at].first, levels[at + 1].first - levels[at].first, 0, 40, gbps(levels[at].second));
  std::vector<Duration> cuts;
  for (const ArrivalBatch& batch : play()) {
    for (const ArrivalStep& step : batch.steps) {
      if (step.start % 1ms == 0s) cuts.push_back(step.start);
    }
  }
  EXPECT_EQ(cuts, (std::vector<Duration>{1ms, 31ms, 37ms, 72ms, 76ms}));
}

}  // namespace
}  // namespace heliostat
