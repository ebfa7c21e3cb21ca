#include "experiment/trace/generate/generate.h"

#include <map>
#include <set>

#include "experiment/trace/generate/portable_power.h"
#include "experiment/trace/stats.h"
#include "trace/file_fixture.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

Result<std::vector<TraceRow>> generate(const Workload& workload) {
  std::vector<TraceRow> rows;
  HELIO_TRY(generate_trace(workload, [&](const TraceRow& row) -> Result<> {
    rows.push_back(row);
    return {};
  }));
  return rows;
}

constexpr std::size_t kTors = 128;

// Of one second, so that circuit-seconds are mean circuits.
TraceStats stats_of(Shape shape, double load = 1) {
  const auto rows = must(generate({.shape = shape, .tors = kTors, .length = 1s, .load = load}));
  return measure_trace(must(Trace::from_rows(rows, kTors)), kTors, gbps(100));
}

TEST(Generate, EveryShapeGivesSoundRowsInOrderAtEverySize) {
  for (const Shape shape : all_values<Shape>()) {
    for (const std::size_t tors : {2, 3, 17}) {
      SCOPED_TRACE(fmt::format("{} on {} ToRs", name_of(shape), tors));
      const auto rows = must(generate({.shape = shape, .tors = tors, .length = 2005ms}));
      ASSERT_FALSE(rows.empty());
      EXPECT_TRUE(std::ranges::is_sorted(rows, InTimeOrder()));
      for (const TraceRow& row : rows) {
        ASSERT_TRUE(row.src != row.dst && tors_named_by(row) <= tors && row.bytes > Bytes(0));
        ASSERT_TRUE(row.start % 1us == 0s && row.duration % 1us == 0s && row.start + row.duration <= 2005ms);
      }
    }
  }
}

TEST(Generate, PatternsGiveEachTorItsPeersAtTheirRate) {
  for (const auto& [shape, senders, receivers, pairs] : {std::tuple(Shape::kAllToAll, 20, 20, 80),
                                                         {Shape::kCollective, 20, 20, 80},
                                                         {Shape::kWarm, 20, 20, 100},
                                                         {Shape::kFanIn, 5, 1, 5},
                                                         {Shape::kFanOut, 1, 5, 5}}) {
    SCOPED_TRACE(name_of(shape));
    std::map<TorId, int> sent;
    std::map<TorId, int> received;
    std::set<std::pair<TorId, TorId>> seen;
    for (const TraceRow& row :
         must(generate({.shape = shape, .tors = 20, .length = 80ms, .width = 5, .pair_links = 0.5}))) {
      if (row.dst == kAllTors) continue;
      ++sent[row.src];
      ++received[row.dst];
      EXPECT_TRUE(seen.emplace(row.src, row.dst).second);
      EXPECT_EQ(row.bytes, Bytes(500'000'000));
      EXPECT_EQ(row.duration, shape == Shape::kCollective ? 0ms : 80ms);
    }
    EXPECT_EQ(std::ssize(seen), pairs);
    for (const int peers : sent | std::views::values) EXPECT_EQ(peers, pairs / senders);
    for (const int peers : received | std::views::values) EXPECT_EQ(peers, pairs / receivers);
  }
}

TEST(Generate, FlapHasTwoSetsThatTakeTurns) {
  std::map<Duration, std::set<std::pair<TorId, TorId>>> turns;
  for (const TraceRow& row :
       must(generate({.shape = Shape::kFlap, .tors = 20, .length = 32ms, .period = 16ms})))
    turns[row.start].emplace(row.src, row.dst);
  ASSERT_EQ(turns.size(), 4);
  EXPECT_EQ(turns[0ms], turns[16ms]);
  EXPECT_EQ(turns[8ms], turns[24ms]);
  turns[0ms].merge(turns[8ms]);
  EXPECT_EQ(turns[0ms].size(), 20 * 12);
}

Workload training(std::initializer_list<Roughness> kinds = {}) {
  Workload workload{.shape = Shape::kTraining, .tors = 32, .length = 20s, .width = 32};
  for (const Roughness kind : kinds) workload.rough[kind] = true;
  return workload;
}

// Those of ToR 0 that need circuits.
std::vector<TraceRow> heavy_rows(const Workload& workload) {
  std::vector<TraceRow> rows = must(generate(workload));
  std::erase_if(rows, [](const TraceRow& row) {
    return row.src != TorId(0) || row.dst == kAllTors || row.bytes / row.duration < gbps(50);
  });
  for (TraceRow& row : rows) row.line = 0;
  return rows;
}

std::pair<Duration, Duration> shortest_and_longest_gap(const Workload& workload) {
  std::set<Duration> gaps;
  Duration end = heavy_rows(workload).front().start;
  for (const TraceRow& row : heavy_rows(workload)) {
    if (row.start > end) gaps.insert(row.start - end);
    end = std::max(end, row.start + row.duration);
  }
  return {*gaps.begin(), *gaps.rbegin()};
}

std::size_t distinct_streams(const Workload& workload) {
  std::set<std::pair<TorId, std::int64_t>> seen;
  for (const TraceRow& row : heavy_rows(workload))
    seen.emplace(row.dst, (row.bytes / row.duration + Rate(1)) / Rate(100));
  return seen.size();
}

TEST(Generate, TrainingRepeatsAFewPhasesUnlessTheyChange) {
  EXPECT_GT(heavy_rows(training()).size(), 100);
  EXPECT_LE(distinct_streams(training()), 24);
  EXPECT_GT(distinct_streams(training({Roughness::kChanges})), 24);
}

TEST(Generate, RoughTrainingHasOtherGapsBetweenItsPhases) {
  EXPECT_THAT(shortest_and_longest_gap(training()), testing::Pair(testing::Gt(14ms), testing::Lt(42ms)));
  EXPECT_LT(shortest_and_longest_gap(training({Roughness::kShortGaps})).first, 10ms);
  EXPECT_GT(shortest_and_longest_gap(training({Roughness::kStragglers})).second, 55ms);
  EXPECT_GT(shortest_and_longest_gap(training({Roughness::kRestarts})).second, 200ms);
}

TEST(Generate, LookalikesLeaveTheRecurringRowsAsTheyWere) {
  const std::vector<TraceRow> recurring = heavy_rows(training());
  std::vector<TraceRow> all = heavy_rows(training({Roughness::kLookalikes}));
  EXPECT_GT(std::erase_if(all, [&](const TraceRow& row) { return std::ranges::count(recurring, row) == 0; }),
            10);
  EXPECT_TRUE(all == recurring);
}

TEST(Generate, NoticesForetellTheRowsExceptForTheBadShare) {
  for (const double bad : {0.0, 0.67}) {
    Workload workload = training();
    workload.bad_notices = bad;
    std::vector<TraceNotice> notices;
    must(generate_trace(
        workload, [](const TraceRow&) { return Result<>(); },
        [&](const TraceNotice& notice) {
          if (notice.row.src == TorId(0)) notices.push_back(notice);
          return Result<>();
        }));
    const std::vector<TraceRow> rows = heavy_rows(workload);
    const auto good = std::ranges::count_if(notices, [&](const TraceNotice& notice) {
      return std::ranges::any_of(rows, [&](const TraceRow& row) {
        return row.dst == notice.row.dst && abs(row.start - notice.row.start) <= 2ms &&
               notice.at <= row.start - 30ms;
      });
    });
    EXPECT_TRUE(std::ranges::is_sorted(notices, {}, &TraceNotice::at));
    EXPECT_NEAR(static_cast<double>(good) / static_cast<double>(rows.size()), 1 - bad, bad / 6);
  }
}

TEST(Generate, AnAmountThatAShapeLacksIsRefused) {
  EXPECT_THAT(generate({.shape = Shape::kDrift, .width = 4}).error().message, HasSubstr("no width"));
  EXPECT_THAT(generate({.shape = Shape::kWarm, .bad_notices = 1}).error().message, HasSubstr("no notices"));
  EXPECT_THAT(generate({.shape = Shape::kWarm, .period = 4ms}).error().message, HasSubstr("no period"));
  EXPECT_THAT(generate({.shape = Shape::kAllToAll, .width = 4096}).error().message, HasSubstr("at most"));
}

TEST(Generate, TheSeedAloneDecides) {
  Workload workload{.shape = Shape::kBursts, .tors = 16, .length = 300ms};
  const auto rows = must(generate(workload));
  EXPECT_TRUE(must(generate(workload)) == rows);
  ++workload.seed;
  EXPECT_FALSE(must(generate(workload)) == rows);
}

TEST(Generate, HotSpotsKeepTheirShapesPortCounts) {
  for (const auto& [shape, mean, most] : {std::tuple(Shape::kDrift, 6, 12),
                                          {Shape::kShift, 6, 12},
                                          {Shape::kSqueeze, 11, 14},
                                          {Shape::kOverload, 12, 24}}) {
    const HotSpotStats hot = stats_of(shape).hot_spots;
    EXPECT_NEAR(hot.circuit_seconds / kTors, mean, 0.02) << name_of(shape);
    EXPECT_EQ(hot.most_circuits_at_a_tor, most) << name_of(shape);
  }
  EXPECT_NEAR(stats_of(Shape::kDrift, 0.5).hot_spots.circuit_seconds / kTors, 3, 0.02);
  EXPECT_NEAR(in_ms(stats_of(Shape::kDrift).hot_spots.life_p50), 230, 50);
}

TEST(Generate, ShiftMovesEverythingAtAFewInstants) {
  std::map<Duration, int> starts;
  for (const TraceRow& row : must(generate({.shape = Shape::kShift, .tors = kTors, .length = 1s}))) {
    if (row.dst != kAllTors && row.bytes / row.duration > gbps(50)) ++starts[row.start];
  }
  EXPECT_THAT(starts.size(), testing::AllOf(testing::Ge(2), testing::Le(10)));
}

TEST(Generate, NoiseAndBurstsAddShortNeedsToLastingOnes) {
  const HotSpotStats steady = stats_of(Shape::kDrift).hot_spots;
  const HotSpotStats bursts = stats_of(Shape::kBursts).hot_spots;
  EXPECT_LT(bursts.life_p50, 10ms);
  EXPECT_GT(bursts.lasting, steady.lasting * 9 / 10);
  EXPECT_GT(stats_of(Shape::kNoisy).hot_spots.circuits_falling_due, steady.circuits_falling_due * 3 / 2);
  EXPECT_LT(stats_of(Shape::kRamps).hot_spots.circuit_seconds, 0.95 * steady.circuit_seconds);
}

TEST(Generate, UniformTrafficDeservesNoCircuit) {
  const TraceStats stats = stats_of(Shape::kUniform);
  EXPECT_EQ(stats.hot_spots.count, 0);
  EXPECT_GT(stats.spread_bytes, Bytes(0));
}

TEST(Generate, FlowSizesAreHeavyTailed) {
  auto rows = must(generate({.shape = Shape::kFlows, .tors = kTors, .length = 1s}));
  std::ranges::sort(rows, {}, &TraceRow::bytes);
  EXPECT_LT(rows[rows.size() / 2].bytes, mib(1));
  EXPECT_GT(rows[rows.size() * 99 / 100].bytes, mib(100));
  EXPECT_EQ(std::ranges::count(rows, 0s, &TraceRow::duration), rows.size());
}

TEST(Generate, IncastSendsManyEqualFlowsToOneTor) {
  std::map<std::pair<TorId, Bytes>, int> senders;
  for (const TraceRow& row : must(generate({.shape = Shape::kIncast, .tors = kTors, .length = 1s}))) {
    ++senders[{row.dst, row.bytes}];
  }
  EXPECT_THAT(senders, testing::AllOf(testing::SizeIs(testing::Gt(100)),
                                      testing::Each(testing::Pair(testing::_, testing::Ge(16)))));
}

TEST_F(FileTest, PairsFollowAWeightsFileInEveryCopy) {
  Workload workload{.shape = Shape::kFlows, .tors = 9, .length = 10s};
  workload.weights =
      folder_.write("w.csv", "#id,src,dst,pdf_num_bytes\n1,0,3,0.75\n2,2,1,2.5E-01\n3,1,1,9\n");
  std::map<std::pair<int, int>, double> shares;
  const auto rows = must(generate(workload));
  for (const TraceRow& row : rows)
    shares[{row.src.value, row.dst.value}] += 1.0 / static_cast<double>(rows.size());
  EXPECT_EQ(shares.size(), 4);
  EXPECT_NEAR((shares[{4, 7}]), 0.375, 0.03);
  EXPECT_NEAR((shares[{2, 1}]), 0.125, 0.03);

  workload.tors = 3;
  EXPECT_THAT(refusal(generate(workload)), HasSubstr("w.csv:2: dst: there is no ToR 3"));
}

TEST(PortablePower, IsCloseToPow) { EXPECT_NEAR(portable_power(4096, 0.6), std::pow(4096, 0.6), 0.03); }

}  // namespace
}  // namespace heliostat
