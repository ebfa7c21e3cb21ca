#include <gmock/gmock.h>

#include <numeric>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

constexpr int kTors = 32;
constexpr int kSpines = 8;

// On spine `s`, each ToR sends to the one `s + offset` further on.
std::vector<Rig::Link> rings(int offset, int spines = kSpines) {
  std::vector<Rig::Link> links;
  for (int spine = 0; spine < spines; ++spine) {
    for (int src = 0; src < kTors; ++src) links.push_back({spine, src, (src + spine + offset) % kTors});
  }
  return links;
}

// The same pairs as rings(1), each on the next spine.
std::vector<Rig::Link> respined() {
  std::vector<Rig::Link> links = rings(1);
  for (Rig::Link& link : links) link.spine = (link.spine + 1) % kSpines;
  return links;
}

Fabric operated(RolloutMode mode = RolloutMode::kLoadAware) {
  Fabric fabric = fabric_of(kTors, kSpines);
  fabric.planner.policy = Policy::kNone;
  fabric.planner.rollout = mode;
  return fabric;
}

void load(Rig& rig, Rate background = Rate(), Bytes free_buffer = mib(128)) {
  for (DemandRow row : rig.rows()) {
    row.remainder = background;
    row.free_buffer = free_buffer;
    rig.report(row);
  }
  for (const Rig::Link& link : rings(1)) rig.demand(link.src, link.dst, gbps(90));
}

void expect_reached(Rig& rig, const std::vector<Rig::Link>& target) {
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 0);
  EXPECT_TRUE(std::ranges::all_of(target, [&](Rig::Link link) { return rig.has(link); }));
}

// The most circuits of rings(1) that any one ToR has lost as a sender, and that all have.
std::pair<int, int> lost(const Rig& rig) {
  std::array<int, kTors> by_tor{};
  for (const Rig::Link& link : rings(1))
    by_tor.at(static_cast<std::size_t>(link.src)) += rig.has(link) ? 0 : 1;
  return {std::ranges::max(by_tor), std::reduce(by_tor.begin(), by_tor.end())};
}

TEST(Staging, MovesIdleCircuitsInOneStage) {
  Rig rig(operated(), rings(1));
  rig.target(rings(10));
  rig.run(100us);
  expect_reached(rig, rings(10));
}

TEST(Staging, DoesNotHoldBackForPairsThatHaveEnded) {
  Rig rig(fabric_of(kTors, kSpines), rings(1));
  load(rig);
  for (const Rig::Link& link : rings(1)) rig.demand(link.src, link.dst, Rate());
  for (const Rig::Link& link : rings(10, 4)) rig.demand(link.src, link.dst, gbps(90));
  rig.run(100us);
  for (const Rig::Link& link : rings(10, 4)) EXPECT_EQ(rig.circuits(link.src, link.dst), 1);
}

TEST(Staging, KeepsToTheCapForEachTor) {
  Fabric fabric = operated();
  fabric.planner.dark_ports_percent = 100;
  fabric.planner.dark_ports_per_tor = 2;
  Rig rig(fabric, rings(1));
  load(rig);
  rig.target(respined());
  rig.run(9ms);
  EXPECT_EQ(lost(rig).first, 2);
  rig.run(3ms);
  EXPECT_GT(lost(rig).first, 2) << "lit circuits return their share";
  rig.run(200ms);
  expect_reached(rig, respined());
}

TEST(Staging, KeepsToTheCapForTheFabric) {
  Fabric fabric = operated();
  fabric.planner.dark_ports_percent = 10;
  Rig rig(fabric, rings(1));
  load(rig);
  rig.target(respined());
  rig.run(9ms);
  EXPECT_EQ(lost(rig).second, kTors * kSpines / 10);
  rig.run(500ms);
  expect_reached(rig, respined());
}

TEST(Staging, WithoutSpareCapacityWaitsForIt) {
  Fabric fabric = operated();
  fabric.planner.dark_ports_percent = 100;
  Rig rig(fabric, rings(1));
  load(rig, gbps(4400), Bytes());
  rig.target(respined());
  rig.run(100 * fabric.planner.stage_deadline);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(0, 1), testing::HasSubstr("An operator's circuit"));
  load(rig, gbps(1000), Bytes());
  rig.run(DemandPeaks::kSpan + 500ms);
  expect_reached(rig, respined());
}

TEST(Staging, AnOperatorsMoveThatRelievesAFullFabricGoesAhead) {
  Rig rig(operated(), {{0, 0, 1}});
  load(rig, gbps(4400), Bytes());
  rig.demand(0, 1, gbps(20));
  rig.target({{0, 0, 2}});
  rig.run(100ms);
  expect_reached(rig, {{0, 0, 2}});
}

TEST(Staging, AStepLightsItsReplacementsBeforeItCuts) {
  Rig rig(operated(), {{0, 0, 1}});
  rig.demand(0, 1, gbps(90));
  rig.target({{0, 0, kNoTor.value}, {1, 0, 1}});
  rig.run(rig.fabric().demand_aware.reconfiguration - 1ms);
  EXPECT_TRUE(rig.has({0, 0, 1}));
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.run(5ms);
  EXPECT_FALSE(rig.has({0, 0, 1}));
}

// With 64 ToRs on 32 rotors, each sender reaches one relay in two slots, and that has only one slot onward.
TEST(Staging, CountsTheRelayThatGetsADoubleShare) {
  const auto circuits_left = [](Rate each) {
    Fabric fabric = fabric_of(64, 2);
    fabric.planner.policy = Policy::kNone;
    Rig rig(fabric, {{0, 20, 0}, {1, 40, 0}});
    for (const int src : {20, 40}) rig.demand(src, 0, each);
    rig.target({{0, 20, kNoTor.value}, {1, 40, kNoTor.value}});
    rig.run(1s);
    return rig.wiring().circuits().size();
  };
  EXPECT_EQ(circuits_left(gbps(850)), 0);
  EXPECT_GT(circuits_left(gbps(1000)), 0);
}

// Neither sender fills its rotors, so nothing reaches the receiver over static spines.
TEST(Staging, CountsNoStaticDownlinksThatTheSendersLeaveUnused) {
  const auto first_step = [](std::size_t rotors) {
    Fabric fabric = fabric_of(64, 4);
    fabric.planner.policy = Policy::kNone;
    fabric.statics.spines = 48 - rotors + 16;
    fabric.rotors.spines = rotors;
    Rig rig(fabric, {{0, 20, 0}, {1, 20, 0}, {2, 40, 0}, {3, 40, 0}});
    for (const int src : {20, 40}) rig.demand(src, 0, gbps(1500));
    rig.target({{0, 20, 1}, {1, 20, 1}, {2, 40, 2}, {3, 40, 2}});
    rig.run(5ms);
    return rig.changes();
  };
  EXPECT_EQ(first_step(32), 0);
  EXPECT_EQ(first_step(0), 4) << "without rotors, all of it is static";
}

// ToR 0 gets its circuit to ToR 3 only by a shift, while one to ToR 4 is on its way.
std::unique_ptr<Rig> crossed_beside(Rate background) {
  auto rig = std::make_unique<Rig>(fabric_of(8, 2), std::vector<Rig::Link>{{0, 0, 1}, {1, 2, 3}});
  for (const TorId tor : id_range<TorId>(0, 8)) rig->report({tor, background, Bytes()});
  rig->demand(0, 1, gbps(90));
  rig->demand(2, 3, gbps(90));
  rig->demand(4, 5, gbps(190));
  rig->demand(5, 6, gbps(190));
  rig->run(1ms);
  rig->demand(0, 3, gbps(90));
  rig->run(2ms);
  return rig;
}

TEST(Staging, HoldsBackAChainOfThePolicyUntilCircuitsOnTheirWayAreLit) {
  const std::unique_ptr<Rig> rig = crossed_beside(gbps(3570));
  EXPECT_THAT(rig->explain(0, 3), testing::HasSubstr("staging"));
  rig->run(9ms);
  EXPECT_EQ(rig->circuits(0, 3), 1);
}

TEST(Staging, DoesNotMakeThePolicyWaitForRoomThatNeverComes) {
  EXPECT_EQ(crossed_beside(gbps(4400))->circuits(0, 3), 1);
}

TEST(Staging, FixedWavesIgnoreSpareCapacity) {
  Fabric fabric = operated(RolloutMode::kFixedWaves);
  fabric.planner.dark_ports_percent = 25;
  Rig rig(fabric, rings(1));
  load(rig, gbps(4400), Bytes());
  rig.target(respined());
  rig.run(9ms);
  EXPECT_EQ(lost(rig).second, kTors * kSpines / 4);
  rig.run(100ms);
  expect_reached(rig, respined());
}

TEST(Staging, AllAtOnceIsOneBlackout) {
  Rig rig(operated(RolloutMode::kAllAtOnce), rings(1));
  load(rig);
  rig.target(respined());
  rig.run(100ms);
  expect_reached(rig, respined());
  ASSERT_EQ(rig.stages().size(), 1);
  EXPECT_TRUE(rig.stages()[0].stage.blackout);
}

TEST(Staging, SpineBySpineWaitsOutEachDarkTime) {
  Rig rig(operated(RolloutMode::kSpineBySpine), rings(1));
  rig.target(respined());
  rig.run(5ms);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, kTors * (kSpines - 1));
  rig.run(200ms);
  expect_reached(rig, respined());
  ASSERT_EQ(rig.stages().size(), kSpines);
  for (int spine = 1; spine < kSpines; ++spine) {
    const auto stage = rig.stages().begin() + spine;
    EXPECT_GE(stage->at - std::prev(stage)->at, 10ms);
    EXPECT_THAT(stage->stage.changes, testing::Each(testing::Field(&Change::spine, rig.spine(spine))));
  }
}

TEST(Targets, WaitForAnUnusableSpine) {
  Rig rig(operated());
  rig.planner().observe(seen::Usable{rig.spine(0), false});
  rig.target({{0, 0, 1}});
  rig.run(100ms);
  EXPECT_EQ(rig.planner().progress().carried.changes_left, 1);
  rig.planner().observe(seen::Usable{rig.spine(0), true});
  rig.run(2ms);
  expect_reached(rig, {{0, 0, 1}});
}

TEST(Targets, RollOutWhilePaused) {
  Rig rig(fabric_of(4, 1));
  rig.pause();
  rig.target({{0, 0, 1}});
  rig.run(100us);
  expect_reached(rig, {{0, 0, 1}});
}

TEST(Targets, AreLitBeforeThePolicyMayTakeThem) {
  Rig rig(fabric_of(4, 1));
  rig.target({{0, 0, 1}});
  rig.demand(0, 2, gbps(90));
  rig.run(9ms);
  EXPECT_TRUE(rig.has({0, 0, 1}));
  rig.run(2ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

TEST(Targets, AreStagedEvenIfThePolicyDraftedThemFirst) {
  Fabric fabric = fabric_of(4, 1);
  fabric.planner.rollout = RolloutMode::kAllAtOnce;
  Rig rig(fabric);
  rig.demand(2, 3, gbps(90));
  rig.run(1ms);
  rig.demand(0, 1, gbps(50));
  rig.run(1ms);
  rig.target({{0, 0, 1}});
  rig.run(1ms);
  rig.demand(0, 2, gbps(99));
  rig.run(fabric.planner.blackout_period);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

TEST(Pins, OutlastDemandAndTargetsUntilTheyAreLifted) {
  for (const Policy policy : {Policy::kAdaptive, Policy::kGreedy, Policy::kHelios}) {
    Fabric fabric = fabric_of(4, 1);
    fabric.planner.policy = policy;
    Rig rig(fabric);
    rig.target({{0, 3, 1}});
    rig.pin({{0, 0, 1}});
    rig.demand(0, 2, gbps(90));
    rig.target({{0, 2, 1}});
    rig.run(200ms);
    expect_reached(rig, {{0, 0, 1}});
    EXPECT_THAT(rig.explain(0, 1), testing::HasSubstr("pinned circuit"));
    rig.pin({});
    rig.run(200ms);
    EXPECT_TRUE(rig.has({0, 0, 2})) << name_of(policy);
  }
}

}  // namespace
}  // namespace heliostat
