// Seeded properties of the adaptive planner.
#include <gtest/gtest.h>
#include <boost/range/algorithm_ext/erase.hpp>

#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

class Seeded : public testing::TestWithParam<int> {
 protected:
  Random random{static_cast<std::uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Planner, Seeded, testing::Range(0, 12));

std::int64_t percent_of_bound(const Rig& rig) {
  return carried(rig.fabric(), rig.rows(), rig.wiring()) * 100 / exact_bound(rig.fabric(), rig.rows());
}

void end_some_pairs(Rig& rig, Random& random, double share) {
  for (DemandRow row : rig.rows()) {
    boost::remove_erase_if(row.pairs, [&](const PairDemand&) { return random.chance(share); });
    rig.report(row);
  }
}

TEST_P(Seeded, ComesCloseToTheExactBoundFromCold) {
  const std::size_t spines = 8 + random.below(12);
  Rig rig(fabric_of(96, spines));
  add_random_demand(rig, random, 96 * spines * 3 / 2, gbps(50), gbps(100));
  rig.run(100ms);
  EXPECT_GE(percent_of_bound(rig), 93);
}

TEST_P(Seeded, ComesAsCloseOnMoreSpinesThanAWordHasBits) {
  const std::size_t spines = 65 + random.below(192);
  Rig rig(fabric_of(16, spines));
  add_random_demand(rig, random, 16 * spines / 24, gbps(2000), gbps(4000));
  rig.run(100ms);
  EXPECT_GE(percent_of_bound(rig), 93);
}

TEST(ManySpines, OnePairCanHaveThemAllAndAnOperatorTheLast) {
  for (const bool duplex : {false, true}) {
    Fabric fabric = fabric_of(4, kMaxDemandAwareSpines);
    fabric.demand_aware.duplex = duplex;
    Rig rig(fabric);
    rig.demand(0, 1, gbps(25'600));
    rig.run(1ms);
    EXPECT_EQ(rig.circuits(0, 1), 256);
    rig.pin({{255, 0, 2}});
    rig.drain({{{.spine = rig.spine(130)}}});
    rig.run(200ms);
    EXPECT_TRUE(rig.has({255, 0, 2}));
    EXPECT_FALSE(rig.has({130, 0, 1}));
    EXPECT_EQ(rig.circuits(0, 1), 254);
  }
}

TEST_P(Seeded, StaysCloseUnderChurnAndThenStopsMoving) {
  Rig rig(fabric_of(64, 8));
  for (int step = 0; step < 60; ++step) {
    end_some_pairs(rig, random, 0.1);
    add_random_demand(rig, random, 64, gbps(50), gbps(100));
    rig.run(5ms);
  }
  rig.run(500ms);
  EXPECT_GE(percent_of_bound(rig), 90);
  const std::size_t settled = rig.changes();
  rig.run(1s);
  EXPECT_EQ(rig.changes(), settled);
}

TEST_P(Seeded, MeetsEveryNeedThatFitsWithFewMoves) {
  constexpr std::size_t kMostPorts = 14;
  Rig rig(fabric_of(64, 16));
  const auto receiving = [&](int dst) {
    return std::ranges::count_if(rig.rows(), [&](const DemandRow& row) {
      return std::ranges::count(row.pairs, TorId(dst), &PairDemand::dst) > 0;
    });
  };
  std::size_t needs = 0;
  for (int step = 0; step < 100; ++step) {
    end_some_pairs(rig, random, 0.05);
    for (int tries = 0; tries < 48; ++tries) {
      const Rig::Link link = any_link(random, rig.fabric());
      const std::size_t sending = rig.rows()[static_cast<std::size_t>(link.src)].pairs.size();
      if (sending == kMostPorts || receiving(link.dst) == kMostPorts) continue;
      rig.demand(link.src, link.dst, Rate(random.between(65'000, 98'000)));
      ++needs;
    }
    rig.run(15ms);
    ASSERT_EQ(percent_of_bound(rig), 100) << "step " << step;
  }
  EXPECT_LE(rig.connections(), needs * 12 / 10);
  EXPECT_LE(rig.changes() - rig.connections(), needs);
}

TEST_P(Seeded, NoiseOnOverloadCausesNoThrashing) {
  Rig rig(fabric_of(32, 4));
  add_random_demand(rig, random, 400, gbps(70), gbps(80));
  const std::vector<DemandRow> mean = rig.rows();
  const auto jitter_for = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (DemandRow row : mean) {
        for (PairDemand& pair : row.pairs) pair.rate = pair.rate + Rate(random.between(-5'000, 5'000));
        rig.report(row);
      }
      rig.run(10ms);
    }
  };
  jitter_for(30);
  const std::size_t settled = rig.changes();
  jitter_for(100);
  EXPECT_LE(rig.changes() - settled, 4);
}

TEST_P(Seeded, NearUniformTrafficCausesNoRewiring) {
  Rig rig(fabric_of(40, 16), {{0, 0, 1}});
  for (int round = 0; round < 10; ++round) {
    add_random_demand(rig, random, 1000, gbps(20), gbps(45));
    rig.run(10ms);
  }
  EXPECT_EQ(rig.changes(), 0);
}

TEST_P(Seeded, TargetsEndAsIfAppliedInOrder) {
  Fabric fabric = fabric_of(8, 3);
  fabric.planner.policy = Policy::kNone;
  fabric.planner.rollout = all_values<RolloutMode>().at(random.below(kEnumCount<RolloutMode>));
  Rig rig(fabric);
  add_random_demand(rig, random, 100, gbps(50), gbps(100));
  Wiring expected(fabric);
  for (int round = 0; round < 40; ++round) {
    for (int step = 0; step < 10; ++step) {
      Rig::Link link = any_link(random, fabric);
      if (random.chance(0.2)) link.dst = kNoTor.value;
      expected.apply({rig.spine(link.spine), TorId(link.src), TorId(link.dst)});
      rig.target({link});
      rig.run(random.between(0ms, 1ms));
    }
    rig.run(500ms);
    ASSERT_EQ(rig.planner().progress().carried.changes_left, 0);
    ASSERT_EQ(rig.wiring(), expected) << "round " << round;
  }
}

// Every kind of input, in any order. Then all faults are lifted.
void abuse(Rig& rig, Random& random, bool ask_why) {
  for (int step = 0; step < 400; ++step) {
    const Rig::Link link = any_link(random, rig.fabric());
    const bool flag = random.chance(0.3);
    add_random_demand(rig, random, 2, gbps(50), gbps(100));
    end_some_pairs(rig, random, 0.04);
    if (random.chance(0.1)) rig.planner().observe(seen::Stale{TorId(link.src), flag});
    if (random.chance(0.1)) rig.planner().observe(seen::Usable{rig.spine(link.spine), !flag});
    if (random.chance(0.1)) rig.planner().observe(seen::Stalled{rig.spine(link.spine), flag});
    if (random.chance(0.1)) rig.planner().observe(seen::Stuck{rig.circuit(link), flag});
    if (random.chance(0.1)) rig.planner().observe(seen::Lit{{rig.circuit(link)}});
    if (random.chance(0.1)) rig.pause(flag);
    if (random.chance(0.1)) rig.pin({link, any_link(random, rig.fabric())});
    if (random.chance(0.1)) rig.target({link});
    if (random.chance(0.01)) rig.fail_over();
    if (ask_why) (void)rig.explain(link.src, link.dst);
    rig.run(random.between(0ms, 2ms));
  }
  rig.pin({});
  rig.pause(false);
  for (const SpineId spine : rig.wiring().spines()) {
    rig.planner().observe(seen::Usable{spine, true});
    rig.planner().observe(seen::Stalled{spine, false});
    for (const TorId tor : rig.wiring()[spine].tors()) {
      rig.planner().observe(seen::Stale{tor, false});
      rig.planner().observe(seen::Stuck{{spine, kNoTor, tor}, false});
    }
  }
  rig.run(500ms);
}

TEST_P(Seeded, RecoversFromAnyMixOfInputs) {
  Rig rig(fabric_of(24, 8));
  abuse(rig, random, false);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
  EXPECT_EQ(percent_of_bound(rig), 100);
}

TEST_P(Seeded, LeavesNoNeedBesideFreePortsOnceFaultsHaveEnded) {
  Rig rig(fabric_of(12, 4));
  for (int step = 0; step < 300; ++step) {
    const Circuit any = rig.circuit(any_link(random, rig.fabric()));
    const bool flag = random.chance(0.5);
    add_random_demand(rig, random, 2, gbps(60), gbps(100));
    end_some_pairs(rig, random, 0.06);
    DrainSet drains;
    drains.set({any.spine, flag ? std::optional(any.src) : std::nullopt}, true);
    if (random.chance(0.1)) rig.drain(drains);
    if (random.chance(0.1)) rig.planner().observe(seen::Gone{rig.now(), any.src});
    if (random.chance(0.3)) rig.planner().observe(seen::Stale{any.src, false});
    if (random.chance(0.2))
      rig.planner().observe(seen::FailedPort{any.spine, {any.src, random.chance(0.5)}, flag});
    if (random.chance(0.1)) rig.planner().observe(seen::Stalled{any.spine, flag});
    if (random.chance(0.3)) rig.planner().observe(seen::Expected{{Expectation{any.src, any.dst, 1, 90}}});
    rig.run(random.between(0ms, 4ms));
  }
  rig.drain({});
  for (const SpineId spine : rig.wiring().spines()) {
    rig.planner().observe(seen::Stalled{spine, false});
    for (const TorId tor : rig.wiring()[spine].tors()) {
      rig.planner().observe(seen::Stale{tor, false});
      for (const bool receives : {false, true})
        rig.planner().observe(seen::FailedPort{spine, {tor, receives}, false});
    }
  }
  rig.report(std::vector(rig.rows()));
  rig.run(60ms);
  const auto busy = [&](TorId src, TorId dst) {
    return src != kNoTor && std::ranges::count(rig.rows()[src.value].pairs, dst, &PairDemand::dst) > 0;
  };
  for (const DemandRow& row : rig.rows()) {
    for (const PairDemand& pair : row.pairs) {
      if (circuits_of(rig.wiring(), row.src, pair.dst) > 0) continue;
      for (const SpineId spine : rig.wiring().spines()) {
        const Matching& matching = rig.wiring()[spine];
        EXPECT_TRUE(busy(row.src, matching.dst_of(row.src)) || busy(matching.src_of(pair.dst), pair.dst))
            << rig.explain(row.src.value, pair.dst.value);
      }
    }
  }
}

TEST_P(Seeded, GivesTheSameStagesAgainWhetherOrNotItIsAskedWhy) {
  const auto history = [&](bool ask_why) {
    Random same = random;
    Rig rig(fabric_of(12, 3));
    abuse(rig, same, ask_why);
    std::vector<std::pair<Time, std::vector<Change>>> stages;
    for (const Rig::TimedStage& each : rig.stages()) stages.emplace_back(each.at, each.stage.changes);
    return stages;
  };
  const auto first = history(false);
  EXPECT_GT(first.size(), 50);
  EXPECT_TRUE(first == history(true));
}

}  // namespace
}  // namespace heliostat
