#include <gmock/gmock.h>

#include "planner/support/exact_bound.h"
#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

Fabric under(Policy policy, std::size_t tors, std::size_t spines) {
  Fabric fabric = fabric_of(tors, spines);
  fabric.planner.policy = policy;
  return fabric;
}

TEST(Greedy, PlansJustAfterEachRoundOfReports) {
  Rig rig(under(Policy::kGreedy, 4, 2));
  rig.run(7ms);
  rig.demand(0, 1, gbps(190));
  rig.run(20ms);
  ASSERT_EQ(rig.stages().size(), 1);
  EXPECT_EQ(rig.stages()[0].at, Rig::kStart + 10ms + rig.fabric().planner.round_offset);
  EXPECT_FALSE(rig.stages()[0].stage.blackout);
  EXPECT_EQ(rig.circuits(0, 1), 2);
}

TEST(Greedy, ALateRowDoesNotWaitAWholeRound) {
  Rig rig(under(Policy::kGreedy, 4, 2));
  rig.run(3ms);
  rig.demand(0, 1, gbps(90));
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(0, 1), 1);
}

TEST(Greedy, KeepsWantedCircuitsAndGivesTheRestToTheHeaviest) {
  Rig rig(under(Policy::kGreedy, 8, 2), {{0, 0, 1}, {1, 0, 2}});
  rig.demand(0, 1, gbps(50));
  rig.demand(0, 2, gbps(40));
  rig.demand(0, 3, gbps(80));
  rig.demand(0, 4, gbps(99));
  rig.run(50ms);
  EXPECT_TRUE(rig.has({0, 0, 1}) && rig.has({1, 0, 4}));
  EXPECT_EQ(rig.changes(), 1);
}

TEST(Helios, OneSpineGetsTheExactOptimum) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    Rig rig(under(Policy::kHelios, 2 + random.below(40), 1));
    add_random_demand(rig, random, random.below(150), gbps(50), gbps(100));
    rig.run(2ms);
    // Worths are rounded, which may tip a choice by one unit for each circuit.
    const Rate rounding = gbps(100) / 8000 * static_cast<std::int64_t>(rig.fabric().tors);
    EXPECT_GE(carried(rig.fabric(), rig.rows(), rig.wiring()) + rounding,
              exact_bound(rig.fabric(), rig.rows()))
        << "seed " << seed;
  }
}

TEST(Helios, BlacksOutOnceAPeriodAndOnlyIfSomethingChanged) {
  Rig rig(under(Policy::kHelios, 4, 2));
  rig.demand(0, 1, gbps(190));
  rig.run(5ms);
  rig.demand(2, 3, gbps(90));
  rig.run(500ms);
  ASSERT_EQ(rig.stages().size(), 2);
  EXPECT_EQ(rig.stages()[1].at - rig.stages()[0].at, rig.fabric().planner.blackout_period);
  EXPECT_TRUE(rig.stages()[1].stage.blackout);
  EXPECT_EQ(rig.circuits(0, 1), 2);
}

TEST(Helios, SolvesInBoundedStepsAndStagesOnlyTheWhole) {
  Fabric fabric = under(Policy::kHelios, 256, 4);
  Rig at_once(fabric);
  fabric.planner.work_per_stage = 100;
  Rig in_steps(fabric);
  for (Rig* rig : {&at_once, &in_steps}) {
    Random random(1);
    add_random_demand(*rig, random, 1500, gbps(50), gbps(100));
    rig->run(fabric.planner.round_offset - 1us);
  }
  const Plan first = in_steps.planner().plan(Rig::kStart + fabric.planner.round_offset);
  EXPECT_TRUE(first.stage.changes.empty());
  EXPECT_EQ(first.next, Rig::kStart + fabric.planner.round_offset);
  at_once.run(50ms);
  in_steps.run(50ms);
  ASSERT_EQ(in_steps.stages().size(), 1);
  EXPECT_EQ(in_steps.wiring(), at_once.wiring());
}

// Bug 5065. A step ends once it has used its units, so it overruns them by little.
TEST(Helios, IsChargedOneAndAHalfStepsForAUnitOfWork) {
  Fabric fabric = under(Policy::kHelios, 256, 4);
  fabric.planner.work_per_stage = 2000;
  Rig rig(fabric);
  Random random(1);
  add_random_demand(rig, random, 1500, gbps(50), gbps(100));
  rig.run(fabric.planner.round_offset - 1us);
  const Time round = Rig::kStart + fabric.planner.round_offset;
  ASSERT_TRUE(rig.planner().plan(round).stage.changes.empty());
  EXPECT_THAT(rig.planner().plan(round).work, testing::AllOf(testing::Ge(3000), testing::Le(3600)));
}

TEST(None, BuildsNothingForDemand) {
  Rig rig(under(Policy::kNone, 4, 2));
  rig.demand(0, 1, gbps(190));
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(0, 1), testing::HasSubstr("policy is none"));
}

TEST(ExactBound, PrefersTwoLightCircuitsToOneHeavyOne) {
  Rig rig(under(Policy::kNone, 4, 1));
  rig.demand(0, 1, gbps(250));
  rig.demand(0, 3, gbps(60));
  rig.demand(2, 1, gbps(70));
  EXPECT_EQ(exact_bound(rig.fabric(), rig.rows()), gbps(130));
  EXPECT_EQ(exact_bound(fabric_of(4, 4), rig.rows()), gbps(380));
}

}  // namespace
}  // namespace heliostat
