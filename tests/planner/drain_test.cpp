#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

void drain(Rig& rig, std::vector<Drain> parts) { rig.planner().set_drained(rig.now(), {std::move(parts)}); }

TEST(DrainedPorts, ThePairGetsAnotherCircuitBeforeItLosesTheOld) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}});
  rig.demand(0, 1, gbps(90));
  rig.run(50ms);
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(rig.fabric().demand_aware.reconfiguration);
  EXPECT_TRUE(rig.has({0, 0, 1}));
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.run(50ms);
  EXPECT_FALSE(rig.has({0, 0, 1}));
  EXPECT_TRUE(rig.has({1, 0, 1}));
}

TEST(DrainedPorts, NoPolicyRefillsThemUntilTheyAreUndrained) {
  for (const Policy policy : {Policy::kAdaptive, Policy::kGreedy, Policy::kHelios}) {
    Fabric fabric = fabric_of(6, 2);
    fabric.planner.policy = policy;
    Rig rig(fabric);
    for (const int src : {0, 2, 4}) rig.demand(src, src + 1, gbps(190));
    rig.run(200ms);
    drain(rig, {{.tor = TorId(3)}, {rig.spine(1), TorId(0)}});
    rig.run(300ms);
    EXPECT_TRUE(rig.has({0, 0, 1})) << name_of(policy);
    EXPECT_FALSE(rig.has({1, 0, 1})) << name_of(policy);
    EXPECT_EQ(rig.circuits(2, 3), 0) << name_of(policy);
    EXPECT_EQ(rig.circuits(4, 5), 2) << name_of(policy);
    drain(rig, {});
    rig.run(300ms);
    for (const int src : {0, 2, 4}) EXPECT_EQ(rig.circuits(src, src + 1), 2) << name_of(policy);
  }
}

TEST(DrainedPorts, ACircuitStaysForAsLongAsItsTrafficFitsNowhereElse) {
  Fabric fabric = fabric_of(4, 1);
  fabric.statics.spines = 1;
  fabric.rotors.spines = 0;
  Rig rig(fabric, {{0, 0, 1}, {0, 1, 2}, {0, 2, 3}, {0, 3, 0}});
  for (const int src : {0, 1, 2, 3}) rig.demand(src, (src + 1) % 4, gbps(99));
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(1s);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(0, 1), testing::HasSubstr("drained port"));
  for (const int src : {0, 1, 2, 3}) rig.demand(src, (src + 1) % 4, gbps(5));
  rig.run(50ms);
  EXPECT_THAT(rig.wiring().circuits(), testing::IsEmpty());
}

// The sender has 1,960 Gb/s of other uplinks, but its static routes to one ToR share their last links.
TEST(DrainedPorts, APairKeepsTheCircuitsThatItsOwnRoutesCannotReplace) {
  Fabric fabric = fabric_of(48, 8);
  fabric.rotors.spines = 4;
  std::vector<Rig::Link> links;
  std::vector<Drain> parts;
  for (int spine = 0; spine < 8; ++spine) {
    links.push_back({spine, 0, 1});
    parts.push_back({.spine = SpineId(fabric.first_spine(SpineKind::kDemandAware) + spine)});
  }
  Rig rig(fabric, links);
  rig.demand(0, 1, gbps(1300));
  drain(rig, parts);
  rig.run(1s);
  EXPECT_GE(rig.circuits(0, 1), 3);
  rig.demand(0, 1, gbps(300));
  rig.run(50ms);
  EXPECT_EQ(rig.circuits(0, 1), 0);
}

TEST(DrainedPorts, TheyEmptyWhilePlanningIsPaused) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}, {1, 2, 3}});
  rig.planner().set_paused(true);
  rig.demand(0, 1, gbps(90));
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(100ms);
  EXPECT_THAT(rig.wiring().circuits(), testing::ElementsAre(rig.circuit({1, 2, 3})));
}

}  // namespace
}  // namespace heliostat
