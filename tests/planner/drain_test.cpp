#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

void drain(Rig& rig, std::vector<Drain> parts) { rig.drain({std::move(parts)}); }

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
  rig.run(DemandPeaks::kSpan + 50ms);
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
  rig.run(DemandPeaks::kSpan + 50ms);
  EXPECT_EQ(rig.circuits(0, 1), 0);
}

// Pairs with one circuit each, on a spine that is then drained. Returns how many stay.
std::vector<Wait> waits_of(Fabric fabric, const std::vector<DemandRow>& rows, std::vector<Drain> parts) {
  fabric.planner.policy = Policy::kNone;
  std::vector<Rig::Link> links;
  for (const DemandRow& row : rows) {
    for (const PairDemand& pair : row.pairs) links.push_back({0, row.src.value, pair.dst.value});
  }
  Rig rig(fabric, links);
  rig.report(rows);
  parts.push_back({.spine = rig.spine(0)});
  drain(rig, parts);
  rig.run(200ms);
  std::vector<Wait> waits;
  for (const HeldChange& held : *rig.planner().progress().held) waits.push_back(held.wait);
  EXPECT_EQ(waits.size(), rig.wiring().circuits().size());
  return waits;
}

std::size_t circuits_kept(Fabric fabric, const std::vector<DemandRow>& rows, std::vector<Drain> parts = {}) {
  return waits_of(std::move(fabric), rows, std::move(parts)).size();
}

DemandRow sending(int src, int dst, Rate rate) { return {.src = TorId(src), .pairs = {{TorId(dst), rate}}}; }

Fabric fabric_with(std::size_t tors, std::size_t statics, std::size_t rotors) {
  Fabric fabric = fabric_of(tors, 1);
  fabric.statics.spines = statics;
  fabric.rotors.spines = rotors;
  return fabric;
}

TEST(DrainedPorts, PairsWhoseStaticRoutesShareLinksShareTheirRoom) {
  const auto three_of = [](Rate rate) {
    return std::vector{sending(0, 12, rate), sending(1, 13, rate), sending(2, 14, rate)};
  };
  EXPECT_EQ(circuits_kept(fabric_with(24, 2, 0), {sending(0, 12, gbps(90))}), 0);
  EXPECT_GT(circuits_kept(fabric_with(24, 2, 0), three_of(gbps(90))), 0);
  EXPECT_EQ(circuits_kept(fabric_with(24, 2, 0), three_of(gbps(40))), 0);
}

TEST(DrainedPorts, SpreadTrafficTakesRoomOnEveryLinkOfALongRoute) {
  std::vector<DemandRow> rows{sending(0, 12, gbps(90))};
  for (int src = 1; src < 24; ++src) rows.push_back({.src = TorId(src), .remainder = gbps(10)});
  EXPECT_EQ(circuits_kept(fabric_with(24, 2, 0), rows), 1);
}

TEST(DrainedPorts, ASendersDrainedRotorPortsHaveNoRoom) {
  const std::vector<Drain> ports{{SpineId(2), TorId(0)}, {SpineId(3), TorId(0)}, {SpineId(4), TorId(0)}};
  EXPECT_EQ(circuits_kept(fabric_with(17, 2, 4), {sending(0, 9, gbps(300))}), 0);
  const auto waits = [&](Rate rate) { return waits_of(fabric_with(17, 2, 4), {sending(0, 9, rate)}, ports); };
  EXPECT_THAT(waits(gbps(300)), testing::ElementsAre(Wait::kNoRoom));
  EXPECT_THAT(waits(gbps(100)), testing::ElementsAre(Wait::kRoomInDoubt));
  EXPECT_THAT(waits(gbps(25)), testing::IsEmpty());
}

// ToR 0 has half of its rotors, and so loads its relays twice as much.
TEST(DrainedPorts, PairsShareTheRelaysToTheirReceiver) {
  const std::vector<Drain> ports{{SpineId(4), TorId(0)}, {SpineId(5), TorId(0)}};
  const auto waits = [&](const std::vector<DemandRow>& rows) {
    return waits_of(fabric_with(17, 4, 4), rows, ports);
  };
  EXPECT_THAT(waits({sending(0, 9, gbps(170))}), testing::ElementsAre(Wait::kRoomInDoubt));
  EXPECT_THAT(waits({sending(0, 9, gbps(170)), sending(3, 9, gbps(150))}),
              testing::ElementsAre(Wait::kNoRoom));
  EXPECT_THAT(waits({sending(0, 9, gbps(170)), sending(3, 10, gbps(150))}),
              testing::ElementsAre(Wait::kRoomInDoubt, Wait::kRoomInDoubt));
}

TEST(DrainedPorts, DrainedRelaysPutOnlyTheLastOfTheRoomInDoubt) {
  const std::vector<Drain> relays{{.tor = TorId(3)}, {.tor = TorId(9)}};
  const std::vector<DemandRow> rows{sending(1, 4, gbps(285))};
  EXPECT_THAT(waits_of(fabric_with(13, 2, 4), rows, {}), testing::IsEmpty());
  EXPECT_THAT(waits_of(fabric_with(13, 2, 4), rows, relays), testing::ElementsAre(Wait::kRoomInDoubt));
  EXPECT_THAT(waits_of(fabric_with(13, 2, 4), {sending(1, 4, gbps(140))}, relays), testing::IsEmpty());
}

TEST(DrainedPorts, AbsentRacksTakeTheirShareOfTheRelaysAndNoMore) {
  const std::vector<DemandRow> rows{sending(0, 100, gbps(1200))};
  std::vector<Drain> absent{{.tor = TorId(200)}};
  EXPECT_EQ(circuits_kept(fabric_of(300, 1), rows, absent), 0);
  for (const TorId tor : id_range<TorId>(201, 300)) absent.push_back({.tor = tor});
  EXPECT_EQ(circuits_kept(fabric_of(300, 1), rows, absent), 1);
}

// Each of the light pairs fits by itself. But their transit would tilt the heavy pair's bytes onto its spare
// slots.
TEST(DrainedPorts, LightPairsWaitIfTheirTransitWouldOverfillAnotherReceiversRelays) {
  std::vector<DemandRow> rows;
  for (int src = 2; src < 300; ++src) rows.push_back(sending(src, src ^ 1, gbps(300)));
  EXPECT_EQ(circuits_kept(fabric_of(300, 1), rows), 0);
  rows.push_back(sending(1, 0, gbps(1500)));
  EXPECT_GT(circuits_kept(fabric_of(300, 1), rows), 100);
}

TEST(DrainedPorts, ARotorThatFlapsHoldsUpNoDrain) {
  Rig rig(fabric_with(17, 2, 4), {{0, 0, 9}});
  rig.demand(0, 9, gbps(20));
  drain(rig, {{.spine = rig.spine(0)}});
  for (int flap = 0; flap < 50; ++flap) {
    rig.planner().observe(seen::Faults{flap % 2 == 1 ? LinkFaults() : rig.dead_spines({2})});
    rig.run(rig.fabric().flight_time() / 3);
  }
  EXPECT_EQ(rig.circuits(0, 9), 0);
}

TEST(RestartRoom, IsFoundAnewOnceRotorsHaveDiedOrBeenDrained) {
  for (const bool dies : {true, false}) {
    Rig rig(fabric_with(17, 0, 4), {{0, 0, 9}});
    rig.demand(0, 9, gbps(150));
    const Time asked_at = rig.now();
    const auto approved = [&] {
      return rig.planner().progress().sparing.asked_at == asked_at &&
             rig.planner().progress().sparing.senders == 0;
    };
    rig.restart(rig.spine(0));
    rig.run(300ms);
    ASSERT_TRUE(approved());
    if (dies) rig.planner().observe(seen::Faults{rig.dead_spines({0, 1})});
    if (!dies) drain(rig, {{.spine = SpineId(0)}, {.spine = SpineId(1)}});
    for (int look = 0; look < 100; ++look, rig.run(1ms)) ASSERT_FALSE(approved()) << dies << look;
    rig.planner().observe(seen::Faults{{}});
    drain(rig, {});
    rig.run(100ms);
    EXPECT_TRUE(approved());
  }
}

TEST(DrainedPorts, OneDrainedRotorPortOfManyHoldsNoOrdinaryCircuit) {
  DemandRow row = sending(0, 9, gbps(390));
  row.remainder = gbps(1000);
  EXPECT_EQ(circuits_kept(fabric_of(256, 1), {row}, {{SpineId(20), TorId(9)}}), 0);
}

TEST(DrainedPorts, AReplacementThatIsDrainedBeforeItIsLitCountsForNothing) {
  Fabric fabric = fabric_with(8, 1, 0);
  fabric.demand_aware.spines = 2;
  Rig rig(fabric, {{0, 0, 1}});
  rig.demand(0, 1, gbps(95));
  rig.run(50ms);
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(2ms);
  ASSERT_TRUE(rig.has({1, 0, 1}));
  drain(rig, {{.spine = rig.spine(0)}, {.spine = rig.spine(1)}});
  rig.run(200ms);
  EXPECT_THAT(rig.wiring().circuits(), testing::ElementsAre(rig.circuit({0, 0, 1})));
}

// The heavier pair gains nothing by it, as its old circuit still works.
TEST(DrainedPorts, AReplacementEvictsNoPairWhoseTrafficHasNoRoom) {
  Fabric fabric = fabric_with(8, 1, 0);
  fabric.demand_aware.spines = 2;
  Rig rig(without_fillers(fabric), {{0, 0, 1}, {1, 2, 1}});
  rig.demand(0, 1, gbps(100));
  rig.demand(2, 1, gbps(55));
  rig.demand(3, 1, gbps(40));
  rig.run(50ms);
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(500ms);
  EXPECT_EQ(rig.changes(), 0);
}

TEST(DrainedPorts, NorDoesItUnderAnyOtherPolicyOrRollout) {
  for (const Policy policy : {Policy::kAdaptive, Policy::kGreedy, Policy::kHelios}) {
    for (const RolloutMode rollout : all_values<RolloutMode>()) {
      Fabric fabric = without_fillers(fabric_with(8, 1, 0));
      fabric.demand_aware.spines = 2;
      fabric.planner.policy = policy;
      fabric.planner.rollout = rollout;
      Rig rig(fabric, {{0, 0, 1}, {1, 2, 1}});
      for (const auto& [src, rate] : {std::pair{0, 100}, {2, 55}, {3, 40}}) rig.demand(src, 1, gbps(rate));
      rig.run(50ms);
      drain(rig, {{.spine = rig.spine(0)}});
      rig.run(500ms);
      EXPECT_TRUE(rig.has({1, 2, 1})) << name_of(policy) << " " << name_of(rollout);
    }
  }
}

TEST(DrainedPorts, TheyEmptyWhilePlanningIsPaused) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}, {1, 2, 3}});
  rig.pause();
  rig.demand(0, 1, gbps(90));
  drain(rig, {{.spine = rig.spine(0)}});
  rig.run(100ms);
  EXPECT_THAT(rig.wiring().circuits(), testing::ElementsAre(rig.circuit({1, 2, 3})));
}

}  // namespace
}  // namespace heliostat
