#include "fabric/demand_peaks.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace heliostat {
namespace {

class DemandPeaksTest : public testing::Test {
 protected:
  void send(TorId src, const std::map<TorId, Rate>& rates) {
    DemandRow row{src};
    for (const auto& [dst, rate] : rates) row.pairs.push_back({dst, rate});
    peaks_.note(src, rows_[src], row.view(), [] { return Rate(); });
    rows_[src] = row;
  }
  void wait(Duration time, TorId silent = kNoTor) {
    for (const Time end = now_ + time; now_ < end; now_ += 100ms)
      peaks_.advance(now_, [&](TorId tor) { return tor == silent; });
  }

  Fabric fabric_{.tors = 1024};
  DemandPeaks peaks_{fabric_};
  IdVector<TorId, DemandRow> rows_{fabric_.tors};
  Time now_{1s};
};

// The rounds that file nothing overflow the queue several times.
TEST_F(DemandPeaksTest, RemembersEveryFallWheneverItIsFiled) {
  Random random(1);
  IdVector<TorId, std::map<TorId, Rate>> highest(fabric_.tors);
  for (int round = 0; round < 30; ++round) {
    for (const TorId src : rows_.ids()) {
      std::map<TorId, Rate> rates;
      for (int pair = 0; pair < 12; ++pair) rates[TorId(random.below(90))] = Rate(random.between(1, 200'000));
      for (const auto& [dst, rate] : rates) highest[src][dst] = std::max(highest[src][dst], rate);
      send(src, rates);
      if (round % 10 < 3) peaks_.file_some();
    }
  }
  for (const TorId src : rows_.ids()) send(src, {});
  for (const TorId src : rows_.ids()) {
    std::vector<PairDemand> expected;
    for (const auto& [dst, rate] : highest[src]) {
      ASSERT_EQ(peaks_.of(src, dst), rate);
      expected.push_back({dst, rate});
    }
    std::vector<PairDemand> pairs = peaks_.of(src).pairs;
    std::ranges::sort(pairs, {}, &PairDemand::dst);
    ASSERT_EQ(pairs, expected);
  }
}

TEST_F(DemandPeaksTest, ListsTheLatestFallsFirstAndSoDoesACopy) {
  for (const int dst : {5, 9, 2, 5, 7}) {
    send(TorId(0), {{TorId(dst), gbps(80)}});
    wait(400ms);
  }
  send(TorId(0), {});
  std::vector<PairDemand> expected;
  for (const int dst : {7, 5, 2, 9}) expected.push_back({TorId(dst), gbps(80)});
  EXPECT_EQ(peaks_.of(TorId(0)).pairs, expected);
  DemandPeaks copy(fabric_);
  copy.recall(TorId(0), peaks_.of(TorId(0)));
  EXPECT_EQ(copy.of(TorId(0)).pairs, expected);
}

TEST_F(DemandPeaksTest, KeepsTheHeaviestOfTooManyPairs) {
  const auto rate_to = [](TorId dst) { return gbps(1 + (dst.value * 389 % 1024)); };
  for (const TorId dst : rows_.ids()) send(TorId(0), {{dst, rate_to(dst)}});
  send(TorId(0), {});
  for (const TorId dst : rows_.ids()) {
    if (rate_to(dst) <= gbps(1024 - kUsualRowEntries)) continue;
    EXPECT_EQ(peaks_.of(TorId(0), dst), rate_to(dst));
  }
  EXPECT_LE(peaks_.of(TorId(0)).pairs.size(), 4 * kUsualRowEntries);
}

TEST_F(DemandPeaksTest, AFallThatWasNeverFiledAgesOnTimeUnlessAnEndIsSilent) {
  wait(1s);
  send(TorId(0), {{TorId(1), gbps(80)}, {TorId(2), gbps(90)}});
  send(TorId(0), {});
  wait(DemandPeaks::kSpan * 4 / 5, TorId(2));
  EXPECT_EQ(peaks_.of(TorId(0), TorId(1)), gbps(80));
  wait(1s, TorId(2));
  EXPECT_EQ(peaks_.of(TorId(0), TorId(1)), Rate());
  wait(20s, TorId(2));
  EXPECT_EQ(peaks_.of(TorId(0), TorId(2)), gbps(90));
  wait(DemandPeaks::kSpan + 100ms);
  EXPECT_EQ(peaks_.of(TorId(0), TorId(2)), Rate());
}

}  // namespace
}  // namespace heliostat
