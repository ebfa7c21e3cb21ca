// Rows from many ToRs at once.
#include <gtest/gtest.h>

#include <numeric>

#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

constexpr int kBurstTors = 256;

// Every ToR sends to, and hears from, one peer at each of these distances.
std::vector<DemandRow> rings(const std::vector<int>& distances, Rate rate = gbps(90)) {
  std::vector<DemandRow> rows;
  for (int src = 0; src < kBurstTors; ++src) {
    DemandRow& row = rows.emplace_back(TorId(src), Rate(), mib(128));
    for (const int distance : distances) row.pairs.push_back({TorId((src + distance) % kBurstTors), rate});
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  }
  return rows;
}

bool all_served(const Rig& rig) {
  return carried(rig.fabric(), rig.rows(), rig.wiring()) == exact_bound(rig.fabric(), rig.rows());
}

// With so little work to a stage, a burst can take several.
Fabric slow_fabric() {
  Fabric fabric = fabric_of(kBurstTors, 16);
  fabric.planner.work_per_stage = 4000;
  return fabric;
}

// Each turn brings as many rows as the advisers can book, and a circuit that has fallen idle.
TEST(EndlessRows, DoNotHoldUpANeedThatMustEvict) {
  Fabric fabric = fabric_of(kBurstTors, 1);
  fabric.planner.work_per_stage = 12;
  Rig rig(fabric);
  rig.report(rings({1}, gbps(55)));
  rig.run(1s);
  rig.demand(0, 30, gbps(100));
  rig.demand(29, 30, Rate());
  for (int src = 100; src < 200; ++src) {
    rig.demand(src, src + 1, Rate());
    rig.run(100us);
  }
  EXPECT_EQ(rig.circuits(0, 30), 1);
}

// The ledger books a few senders a turn, so a round through all of them takes 50 ms.
TEST(LongRound, DoesNotHoldUpANeedThatMustEvict) {
  Fabric fabric = fabric_of(2048, 1);
  fabric.planner.work_per_stage = 60;
  Rig rig(fabric);
  const auto report_ring = [&](Rate rate) {
    std::vector<DemandRow> rows;
    for (const TorId src : id_range<TorId>(0, fabric.tors))
      rows.push_back({src, Rate(), fabric.buffer, {{TorId((src.value + 1) % fabric.tors), rate}}});
    rig.report(rows);
  };
  report_ring(gbps(54));
  rig.run(1s);
  report_ring(gbps(55));
  rig.run(15ms);
  rig.demand(0, 30, gbps(100));
  rig.demand(29, 30, Rate());
  rig.run(10ms);
  EXPECT_EQ(rig.circuits(0, 30), 1);
}

// One sender overflows onto the static links, so the planner reads every row to find the pairs that crowd
// them.
TEST(LookAtLinks, IsSpreadOverManyShortPlans) {
  constexpr std::size_t kTors = 4096;
  constexpr std::size_t kPairs = 24;
  const Fabric fabric = without_fillers(fabric_of(kTors, 1));
  Rig rig(fabric);
  std::vector<DemandRow> rows;
  for (const TorId src : id_range<TorId>(1, kTors)) {
    DemandRow& row = rows.emplace_back(src, Rate(), fabric.buffer);
    for (const TorId dst : id_range<TorId>(1, kPairs))
      row.pairs.push_back({TorId(1 + ((src.value + dst.value) % (kTors - 1))), gbps(1)});
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  }
  rows.front().remainder = gbps(3500);
  rig.report(rows);
  rig.run(20ms);
  std::uint64_t longest = 0;
  std::uint64_t all = 0;
  for (Time now = rig.now(); now < rig.now() + 200ms; now += 500us) {
    const std::uint64_t work = rig.planner().plan(now).work;
    longest = std::max(longest, work);
    all += work;
  }
  constexpr std::uint64_t kWorkToRead = 3 * kTors * (kPairs - 1);
  EXPECT_GT(all, kWorkToRead);
  EXPECT_LT(longest, kWorkToRead / 2);
}

// Until the last rows come, the first senders' receivers look full.
TEST(SlowBurst, IsStagedAsSoonAsItsLastRowsHaveCome) {
  constexpr std::size_t kSendersInPiece = 32;
  Rig rig(fabric_of(kBurstTors, 16));
  std::vector<int> distances(16);
  std::iota(distances.begin(), distances.end(), 1);
  rig.report(rings(distances));
  rig.run(200ms);
  const std::size_t before = rig.connections();
  const std::vector<DemandRow> rows = rings({240, 241, 242, 243, 244, 245, 246, 247, 248});
  for (std::size_t first = 0; first < rows.size(); first += kSendersInPiece) {
    rig.run(600us);
    rig.report(std::span(rows).subspan(first, kSendersInPiece));
  }
  rig.run(1us);
  EXPECT_TRUE(all_served(rig));
  EXPECT_LE(rig.connections() - before, 9 * kBurstTors * 6 / 5);
}

class BurstTest : public testing::Test {
 protected:
  BurstTest() {
    rig_.report(rings({1, 2, 3, 4, 5, 6}));
    rig_.run(100ms);
  }

  Rig rig_{slow_fabric()};
};

TEST_F(BurstTest, AShiftIsStagedAtOnceAndNothingIsStagedTwice) {
  const std::size_t before = rig_.connections();
  rig_.report(rings({7, 8, 9, 10, 11, 12}));
  rig_.run(100us);
  EXPECT_EQ(rig_.connections() - before, 6 * kBurstTors);
  EXPECT_TRUE(all_served(rig_));
  rig_.run(100ms);
  EXPECT_EQ(rig_.connections() - before, 6 * kBurstTors);
  EXPECT_TRUE(all_served(rig_));
}

TEST_F(BurstTest, CircuitsThatAreStillWantedOrPinnedStay) {
  const Rig::Link pinned{.spine = 9, .src = 3, .dst = 100};
  rig_.pin({pinned});
  rig_.run(100ms);
  const Wiring before = rig_.wiring();
  rig_.report(rings({1, 2, 3, 20, 21, 22, 23, 24}));
  rig_.run(100ms);
  EXPECT_TRUE(rig_.has(pinned));
  for (const Circuit& circuit : before.circuits()) {
    const int distance = (circuit.dst.value + kBurstTors - circuit.src.value) % kBurstTors;
    EXPECT_TRUE(distance > 3 || rig_.wiring().has(circuit));
  }
  EXPECT_TRUE(all_served(rig_));
}

TEST_F(BurstTest, ANewLeaderMovesNothing) {
  const std::size_t before = rig_.changes();
  rig_.fail_over();
  rig_.run(100ms);
  EXPECT_EQ(rig_.changes(), before);
}

TEST_F(BurstTest, NothingIsBuiltWhilePausedOrForAStaleTorOrOnAnUnusableSpine) {
  const std::size_t stages_before = rig_.stages().size();
  rig_.pause();
  rig_.report(rings({7, 8, 9}));
  rig_.run(100ms);
  ASSERT_EQ(rig_.stages().size(), stages_before);

  rig_.planner().observe(seen::Stale{TorId(50), true});
  rig_.planner().observe(seen::Usable{rig_.spine(0), false});
  rig_.pause(false);
  rig_.report(rings({10, 11, 12}));
  rig_.run(100ms);
  EXPECT_EQ(rig_.circuits(0, 10), 1);
  for (const Rig::TimedStage& each : std::span(rig_.stages()).subspan(stages_before)) {
    for (const Change& change : each.stage.changes) {
      if (change.dst == kNoTor) continue;
      EXPECT_TRUE(change.spine != rig_.spine(0) && change.src != TorId(50) && change.dst != TorId(50));
    }
  }
}

TEST_F(BurstTest, ARowThatGrowsDuringABurstIsStagedWithIt) {
  const std::size_t before = rig_.connections();
  std::vector<DemandRow> rows = rings({7, 8, 9});
  std::ranges::copy(rings({7, 8, 9, 10}), std::back_inserter(rows));
  rig_.report(rows);
  rig_.run(100us);
  EXPECT_EQ(rig_.connections() - before, 4 * kBurstTors);
  rig_.run(100ms);
  EXPECT_EQ(rig_.connections() - before, 4 * kBurstTors);
}

class BurstSeeded : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Planner, BurstSeeded, testing::Range(0, 12));

// A planner that lost track of what it had staged would leave some pair unserved for good.
TEST_P(BurstSeeded, OverlappingBurstsAndFaultsEndWithEveryPairServed) {
  Random random(static_cast<std::uint64_t>(GetParam()));
  Rig rig(slow_fabric());
  for (int round = 0; round < 10; ++round) {
    const Rig::Link link = any_link(random, rig.fabric());
    for (int step = 0; step < 12; ++step) {
      const std::vector<DemandRow> rows =
          rings({1 + any_below(random, 3), 4 + any_below(random, 3), 7 + any_below(random, 100)},
                Rate(random.between(30'000, 220'000)));
      const std::size_t first = random.below(kBurstTors);
      rig.report(std::span(rows).subspan(first, std::min<std::size_t>(kBurstTors - first, 100)));
      if (random.chance(0.1)) rig.planner().observe(seen::Stale{TorId(link.src), true});
      if (random.chance(0.1)) rig.planner().observe(seen::Usable{rig.spine(link.spine), false});
      if (random.chance(0.1)) rig.target({link});
      rig.run(random.between(0us, random.chance(0.1) ? 20'000us : 200us));
    }
    rig.planner().observe(seen::Stale{TorId(link.src), false});
    rig.planner().observe(seen::Usable{rig.spine(link.spine), true});
    rig.run(300ms);
    for (const DemandRow& row : rig.rows()) {
      for (const PairDemand& pair : row.pairs) {
        ASSERT_GE(rig.circuits(row.src.value, pair.dst.value),
                  pair.demand().circuits_wanted(gbps(100), gbps(50)))
            << "round " << round << ": " << rig.explain(row.src.value, pair.dst.value);
      }
    }
  }
}

}  // namespace
}  // namespace heliostat
