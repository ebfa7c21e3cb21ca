#include "emulation/feeders/batch_maker.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "support/driver.h"

namespace heliostat {
namespace {

class BatchMakerTest : public testing::Test {
 protected:
  void offer(Duration start, Duration length, int src, int dst, Rate rate = gbps(80)) {
    rows_.push_back({start, length, rate * length, rows_.size(), TorId(src), TorId(dst)});
  }

  std::vector<DueBatches> make() {
    trace_ = Trace::from_rows(rows_, kTors).value();
    BatchMaker maker(site_, HostId(0), trace_->rows(TorId(0), TorId(kTors / 2)), kStart);
    std::vector<DueBatches> all;
    for (DueBatches next; !(next = maker.next_stretch()).empty();) all.push_back(next);
    return all;
  }

  static constexpr int kTors = 64;
  const Site site_{Fabric{.tors = kTors}, {.tors = kTors, .hosts = 2}};
  static constexpr Time kStart{1000s};
  const ReadSchedule schedule_{site_, HostId(0)};
  std::vector<TraceRow> rows_;
  std::optional<Trace> trace_;
};

TEST_F(BatchMakerTest, StepsRunFromReadToReadAndAreDueWithinOneRead) {
  Random random(1);
  for (int row = 0; row < 2000; ++row) {
    offer(1us * random.between(0, 300'000), 1us * random.between(1, 50'000), row % 32, 32 + row % 7);
  }
  Bytes bytes;
  Duration before{};
  for (const DueBatches& stretch : make()) {
    EXPECT_LE(stretch.back().due - stretch.front().due, 20ms);
    for (const auto& [due, batch_bytes, batch] : stretch) {
      EXPECT_GE(due, std::exchange(before, due));
      EXPECT_EQ(batch_bytes, batch.bytes());
      bytes += batch_bytes;
      for (const ArrivalStep& step : batch.steps) {
        EXPECT_LE(step.end, due);
        EXPECT_LE(due - step.end, 250us);
        for (const Duration edge : {step.start, step.end})
          EXPECT_EQ(schedule_.read_after(kStart + edge - 1ns), kStart + edge);
      }
    }
  }
  EXPECT_EQ(bytes, trace_->bytes());
}

TEST_F(BatchMakerTest, ManyRowsThatStartTogetherAreToldAtTheNextRead) {
  for (int src = 0; src < 32; ++src) offer(1h + 10us, 10ms, src, 40);
  const DueBatch first = make().at(0).at(0);
  EXPECT_EQ(first.due, 1h + 62'500ns);
  EXPECT_EQ(first.batch.steps.size(), 32);
}

TEST_F(BatchMakerTest, APairThatKeepsSwingingCutsAStepOnlyIfItsRateDoublesOrHalves) {
  const std::vector<std::pair<Duration, int>> levels{{1ms, 80},   {31ms, 110}, {34ms, 80}, {37ms, 170},
                                                     {41ms, 130}, {72ms, 100}, {76ms, 0}};
  for (std::size_t at = 0; at + 1 < levels.size(); ++at)
    offer(levels[at].first, levels[at + 1].first - levels[at].first, 0, 40, gbps(levels[at].second));
  std::vector<Duration> cuts;
  for (const DueBatches& stretch : make()) {
    for (const DueBatch& due : stretch) {
      for (const ArrivalStep& step : due.batch.steps) {
        const Duration near = std::chrono::round<std::chrono::milliseconds>(step.start);
        if (step.end - step.start == 250us && !std::ranges::count(cuts, near)) cuts.push_back(near);
      }
    }
  }
  EXPECT_EQ(cuts, (std::vector<Duration>{1ms, 31ms, 37ms, 72ms, 76ms}));
}

}  // namespace
}  // namespace heliostat
