#include "experiment/results/score/scorer.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class ScorerTest : public testing::Test {
 protected:
  void offer(int from_ms, int to_ms, std::int64_t rate_gbps, int src = 0, int dst = 1) {
    const Duration span = 1ms * (to_ms - from_ms);
    rows_.push_back({1ms * from_ms, span, gbps(rate_gbps) * span, rows_.size(), TorId(src), TorId(dst)});
  }
  void offer(const TraceRow& row) { rows_.push_back(row); }
  void light(int from_ms, int to_ms, int spine = 2, int src = 0, int dst = 1) {
    add({from_ms * 1000L, to_ms * 1000L, SpineId(spine), TorId(src), TorId(dst), Epoch(++epoch_)});
  }
  void add(const CircuitRow& row) { ASSERT_TRUE(circuits_.add(row)); }

  Score scored(const ScoreOptions& options = {}, const Fabric& fabric = tiny_fabric()) {
    return score(fabric, Trace::from_rows(rows_, 8).value(), circuits_, options).value();
  }

 private:
  std::vector<TraceRow> rows_;
  CircuitSorter circuits_{2};
  int epoch_ = 0;
};

TEST_F(ScorerTest, TheFloorIncludesTheTimeToLock) {
  Fabric fabric = tiny_fabric();
  fabric.demand_aware.lock = 30ms;
  offer(100, 200, 80);
  light(142, 300);
  EXPECT_EQ(scored({}, fabric).measures["floor_share"], 0.4);
}

TEST_F(ScorerTest, TimesANeedFromItsOnsetUntilItsCircuit) {
  offer(100, 200, 80);
  light(112, 300);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["needs_timed"], 1);
  EXPECT_EQ(measures["p99_ms"], 12);
  EXPECT_EQ(measures["missed_share"], 0.12);
  EXPECT_EQ(measures["floor_share"], 0.1);
  EXPECT_EQ(measures["direct_share"], 0.88);
  EXPECT_EQ(measures["circuits_in_vain"], 0);
}

TEST_F(ScorerTest, LeavesOutNeedsThatAreSmallShortEarlyOrAlreadyMet) {
  offer(100, 200, 49, 0, 1);
  offer(100, 149, 100, 2, 3);
  offer(0, 200, 100, 4, 5);
  offer(100, 200, 100, 6, 7);
  light(100, 200, 2, 6, 7);
  EXPECT_EQ(scored().measures["needs_timed"], 0);
}

TEST_F(ScorerTest, RowsThatMeetEndToEndMakeOneNeed) {
  offer(100, 130, 100);
  offer(130, 160, 60);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["needs_timed"], 1);
  EXPECT_EQ(measures["never_met"], 1);
  EXPECT_EQ(measures["p50_ms"], nullptr);
}

TEST_F(ScorerTest, ACircuitMustStayFiveMillisecondsToMeetANeed) {
  offer(100, 200, 100);
  light(110, 114);
  light(130, 200);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["p50_ms"], 30);
  EXPECT_EQ(measures["busy_breaks"], 1);
  EXPECT_EQ(measures["moves_per_need"], 2);
  EXPECT_EQ(measures["circuits_in_vain"], 1);
}

TEST_F(ScorerTest, ACircuitInVainIsStaleIfItsPairHasNotBeenDueOneForATenthOfASecond) {
  for (const int src : {0, 2, 4}) offer(100, 200, 100, src, src + 1);
  offer(250, 290, 100, 6, 7);
  offer(310, 400, 100, 4, 5);
  light(299, 400, 2, 0, 1);
  light(300, 400, 2, 2, 3);
  light(300, 400, 2, 4, 5);
  add({.up_us = 300'000,
       .down_us = 400'000,
       .spine = SpineId(3),
       .src = TorId(2),
       .dst = TorId(3),
       .unneeded = true});
  const Json measures = scored({.knows_unneeded = true}).measures;
  EXPECT_EQ(measures["circuits_in_vain"], 3);
  EXPECT_EQ(measures["circuits_stale"], 1);
}

TEST_F(ScorerTest, ACircuitForAPairThatWasNeverDueOneIsNotStale) {
  offer(100, 200, 100, 0, 1);
  light(300, 400, 2, 2, 3);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["circuits_in_vain"], 1);
  EXPECT_EQ(measures["circuits_stale"], 0);
}

TEST_F(ScorerTest, OverlappingRowsAddUpToASecondNeed) {
  offer(100, 300, 90);
  offer(150, 250, 70);
  light(111, 300, 2);
  light(165, 300, 3);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["p50_ms"], 11);
  EXPECT_EQ(measures["max_ms"], 15);
}

TEST_F(ScorerTest, CountsEveryNeedOfAPairFarBeyondAnyFabric) {
  offer(100, 200, 1'000'000);
  offer(100, 160, 500'000);
  light(110, 200);
  const Json measures = scored().measures;
  EXPECT_EQ(measures["needs_timed"], 15'000);
  EXPECT_EQ(measures["never_met"], 14'999);
}

TEST_F(ScorerTest, RatesThatAddUpToMoreThanSixtyFourBitsLeaveOtherPairsAlone) {
  for (std::uint64_t line = 0; line < 400; ++line) offer({0s, 1us, kMaxRowBytes, line, TorId(0), TorId(1)});
  offer(100, 200, 100, 2, 3);
  light(0, 1, 2, 0, 1);
  light(112, 200, 2, 2, 3);
  const Score result = scored();
  EXPECT_EQ(result.measures["needs_timed"], 1);
  EXPECT_EQ(result.measures["missed_share"], 0.12);
  EXPECT_EQ(result.measures["direct_share"], 0);
  EXPECT_EQ(result.charts["heat"]["offered_bytes"][1], (kMaxRowBytes * 400).value);
}

TEST_F(ScorerTest, ANeedIsReadyIfItsCircuitIsLitAlreadyOrWithinAMillisecond) {
  for (const int src : {0, 2, 4, 6}) offer(100, 200, 100, src, src + 1);
  light(90, 200, 2, 0, 1);
  light(101, 200, 2, 2, 3);
  add({101'001, 200'000, SpineId(2), TorId(4), TorId(5), Epoch(1)});
  const Json measures = scored().measures;
  EXPECT_EQ(measures["ready_share"], 0.5);
  EXPECT_EQ(measures["reactive_share"], 0.1);
  EXPECT_EQ(measures["floor_share"], 0.075);
}

TEST_F(ScorerTest, AWindowAndAnExclusionChooseTheNeeds) {
  offer(100, 200, 100, 0, 1);
  offer(300, 400, 100, 2, 3);
  offer(300, 400, 100, 4, 7);
  const ScoreOptions options{
      .window_from = 100ms, .window_to = 300ms, .excluded_first = TorId(6), .excluded_last = TorId(7)};
  const Score result = scored(options);
  EXPECT_EQ(result.measures["needs_timed"], 1);
  EXPECT_EQ(result.charts["worst_pairs"][0]["src"], 2);
}

TEST_F(ScorerTest, TimesDetectionByTheCircuitThatMetTheNeed) {
  offer(100, 200, 100);
  add({112'000, 200'000, SpineId(2), TorId(0), TorId(1), Epoch(1), 100'250});
  EXPECT_EQ(scored().detection.digest()["max_ms"], 0.25);
}

TEST_F(ScorerTest, FindsAPortThatWasNotDarkForLongEnough) {
  light(0, 50, 2, 0, 1);
  light(59, 100, 2, 0, 2);
  light(60, 100, 2, 3, 1);
  EXPECT_THAT(scored().first_impossibilities, ElementsAre(StartsWith("port reused too soon: 0->1")));
}

TEST_F(ScorerTest, ClocksThatDifferMayShortenTheDarkTimeByTwoPercent) {
  light(0, 50, 2, 0, 1);
  add({59'800, 100'000, SpineId(2), TorId(0), TorId(2), Epoch(100)});
  add({109'799, 150'000, SpineId(2), TorId(0), TorId(3), Epoch(101)});
  EXPECT_THAT(scored({.skew = 1us}).first_impossibilities,
              ElementsAre(StartsWith("port reused too soon: 0->2")));
}

TEST_F(ScorerTest, FindsMoreCircuitsThanFibresBetweenTwoDevices) {
  Fabric fabric = tiny_fabric();
  fabric.demand_aware.ports = 4;
  fabric.demand_aware.cabling.pattern = CablingPattern::kPods;
  light(0, 50, 2, 0, 1);
  light(0, 50, 2, 1, 7);
  EXPECT_THAT(scored({}, fabric).first_impossibilities, ElementsAre(StartsWith("no fibre was free: 1->7")));
}

TEST_F(ScorerTest, SkewExcusesOnlyAReceivePort) {
  light(0, 50, 2, 0, 1);
  light(59, 100, 2, 0, 2);
  light(59, 100, 2, 3, 1);
  EXPECT_EQ(scored({.skew = 1ms}).measures["impossible"], 1);
}

TEST_F(ScorerTest, AReceivePortsCircuitsGoByTheirEpochsWithinTheSkew) {
  add({100'000, 101'000, SpineId(2), TorId(0), TorId(1), Epoch(5)});
  add({98'000, 200'000, SpineId(2), TorId(3), TorId(1), Epoch(6)});  // By a clock that is 13 ms behind.
  EXPECT_EQ(scored({.skew = 13ms}).measures["impossible"], 0);
}

TEST_F(ScorerTest, SkewDoesNotExcuseAnEpochThatGoesBackLater) {
  add({50'000, 60'000, SpineId(2), TorId(3), TorId(1), Epoch(6)});
  add({100'000, 101'000, SpineId(2), TorId(0), TorId(1), Epoch(5)});
  EXPECT_THAT(scored({.skew = 13ms}).first_impossibilities, ElementsAre(StartsWith("epoch did not")));
}

TEST_F(ScorerTest, FindsAMoveWithinOneEpochAndACircuitOnARotor) {
  add({0, 1000, SpineId(2), TorId(0), TorId(1), Epoch(5)});
  add({20'000, 30'000, SpineId(2), TorId(0), TorId(2), Epoch(5)});
  light(40, 50, 1);
  EXPECT_THAT(scored().first_impossibilities,
              ElementsAre(StartsWith("epoch did not"), StartsWith("malformed")));
}

}  // namespace
}  // namespace heliostat
