#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

constexpr Rate kBusy = gbps(90);

// ToR 0 can send only on spine 1, and ToR 3 can receive only on spine 0.
class Crossed : public Rig {
 public:
  explicit Crossed(Fabric fabric = fabric_of(8, 2)) : Rig(std::move(fabric), {{0, 0, 1}, {1, 2, 3}}) {
    demand(0, 1, kBusy);
    demand(2, 3, gbps(70));
  }
};

TEST(Adaptive, ConnectsANeedAtOnceOnTheLowestFreeSpine) {
  Rig rig(fabric_of(8, 4), {{0, 2, 1}});
  rig.demand(2, 1, kBusy);
  rig.demand(0, 1, kBusy);
  rig.run(100us);
  EXPECT_TRUE(rig.has({1, 0, 1}));
  EXPECT_EQ(rig.changes(), 1);
}

TEST(Adaptive, GivesOneCircuitPerLinkOfDemandRoundedAtTheThreshold) {
  Rig rig(fabric_of(8, 16));
  rig.demand(0, 1, Rate(49'999));
  rig.demand(0, 2, gbps(50));
  rig.demand(0, 3, gbps(249));
  rig.demand(0, 4, gbps(250));
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(0, 1), 0);
  EXPECT_EQ(rig.circuits(0, 2), 1);
  EXPECT_EQ(rig.circuits(0, 3), 2);
  EXPECT_EQ(rig.circuits(0, 4), 3);
  rig.demand(5, 6, kMaxDemand);
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(5, 6), 16);
}

TEST(Adaptive, PrefersAPortThatHasBeenEmptyForAWhile) {
  for (const auto& [later, spine] : {std::pair{1ms, 2}, {20ms, 1}}) {
    Rig rig(fabric_of(8, 3), {{0, 0, 4}, {1, 0, 5}});
    rig.target({{1, 0, kNoTor.value}});
    rig.run(later);
    rig.demand(0, 1, kBusy);
    rig.run(100us);
    EXPECT_TRUE(rig.has({spine, 0, 1}));
  }
}

TEST(Adaptive, ReusesACircuitThatWasLeftIdle) {
  Rig rig(fabric_of(4, 2), {{1, 0, 1}});
  rig.run(100ms);
  rig.demand(0, 1, kBusy);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
}

// Runs for a while, with a new need at some other ToR every millisecond.
void run_among_moves(Rig& rig, int milliseconds) {
  for (int step = 0; step < milliseconds; ++step) {
    const int src = 4 + static_cast<int>((rig.now() - Rig::kStart) / 1ms);
    rig.demand(src, src + 1, kBusy);
    rig.run(1ms);
  }
}

TEST(Adaptive, SweepsAnIdleCircuitAwayButKeepsItForAPairThatCameBack) {
  Rig rig(fabric_of(256, 2));
  for (const int circuits_after : {0, 0, 1, 1}) {
    rig.demand(0, 1, kBusy);
    run_among_moves(rig, 20);
    rig.demand(0, 1, Rate());
    run_among_moves(rig, 2);
    EXPECT_EQ(rig.circuits(0, 1), 1) << "a short pause costs nothing";
    run_among_moves(rig, 20);
    EXPECT_EQ(rig.circuits(0, 1), circuits_after);
  }
}

TEST(Adaptive, SweepsEveryCircuitOfAPairThatEndsInStepsOrCameBackLongAfter) {
  Rig rig(fabric_of(1024, 2));
  for (int turn = 0; turn < 2; ++turn) {
    for (const auto& [rate, circuits] : {std::pair{gbps(190), 2}, {kBusy, 1}, {Rate(), 0}}) {
      rig.demand(0, 1, rate);
      run_among_moves(rig, 100);
      EXPECT_EQ(rig.circuits(0, 1), circuits);
    }
  }
}

TEST(Adaptive, SweepsNothingThatIsWantedAgainOrPinned) {
  Rig rig(fabric_of(256, 2));
  rig.pin({{0, 2, 3}});
  for (const Rate rate : {kBusy, Rate()}) {
    run_among_moves(rig, 20);
    rig.demand(0, 1, rate);
    rig.demand(2, 3, rate);
  }
  run_among_moves(rig, 2);
  rig.demand(0, 1, kBusy);
  run_among_moves(rig, 30);
  EXPECT_EQ(rig.changes(), rig.connections());
}

TEST(Adaptive, SweepsNothingWhileNothingElseMoves) {
  Rig rig(fabric_of(4, 2));
  for (const Rate rate : {kBusy, Rate()}) {
    rig.demand(0, 1, rate);
    rig.run(100ms);
  }
  EXPECT_EQ(rig.circuits(0, 1), 1);
}

TEST(Adaptive, CallsOffACircuitForOneBurstButKeepsItForARepeat) {
  Rig rig(fabric_of(4, 1));
  for (const int circuits_after : {0, 1}) {
    rig.demand(0, 1, kBusy);
    rig.run(3ms);
    EXPECT_EQ(rig.circuits(0, 1), 1);
    rig.demand(0, 1, Rate());
    rig.run(50ms);
    EXPECT_EQ(rig.circuits(0, 1), circuits_after);
  }
}

TEST(Adaptive, EvictsOnlyForAClearGain) {
  Rig rig(fabric_of(4, 1), {{0, 0, 1}});
  rig.demand(0, 1, gbps(60));
  rig.demand(0, 2, gbps(62));
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(0, 2), HasSubstr("Every transmit port of ToR 0"));
  rig.demand(0, 2, gbps(99));
  rig.run(100ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

TEST(Adaptive, ServesAWaitingPairWhenAReceiverComesFree) {
  Rig rig(fabric_of(4, 1), {{0, 0, 1}});
  rig.demand(0, 1, kBusy);
  rig.demand(2, 1, kBusy);
  rig.run(50ms);
  rig.demand(0, 1, Rate());
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 2, 1}));
}

TEST(Adaptive, ShiftsTheLighterCircuitWhenFreePortsAreOnDifferentSpines) {
  Crossed rig;
  rig.demand(0, 3, gbps(60));
  rig.run(5ms);
  EXPECT_TRUE(rig.has({0, 0, 1}) && rig.has({1, 0, 3}) && rig.has({0, 2, 3}));
  EXPECT_EQ(rig.stages().size(), 1);
}

TEST(Adaptive, EvictsATrickleInsteadOfShiftingIt) {
  Crossed rig;
  rig.demand(2, 3, gbps(3));
  rig.demand(0, 3, kBusy);
  rig.run(5ms);
  EXPECT_TRUE(rig.has({1, 0, 3}));
  EXPECT_EQ(rig.changes(), 1);
}

TEST(Adaptive, ChainsWithinAStageCostNoExtraChange) {
  Rig rig(fabric_of(8, 2));
  // First fit in this order leaves the last pair with ports on different spines.
  rig.demand(2, 4, gbps(99));
  rig.demand(2, 3, gbps(90));
  rig.demand(0, 1, gbps(80));
  rig.demand(0, 3, gbps(70));
  rig.run(100us);
  EXPECT_EQ(rig.wiring().circuits().size(), 4);
  EXPECT_EQ(rig.changes(), 4);
}

TEST(Adaptive, TradesOneCircuitForTwo) {
  Rig rig(fabric_of(4, 1), {{0, 0, 1}});
  rig.demand(0, 1, kBusy);
  rig.demand(0, 3, kBusy);
  rig.demand(2, 1, kBusy);
  rig.run(5ms);
  EXPECT_TRUE(rig.has({0, 0, 3}) && rig.has({0, 2, 1}));
}

TEST(Adaptive, LearnsNotToBreakABusyCircuitForBriefNeeds) {
  Rig rig(fabric_of(4, 1), {{0, 0, 1}});
  rig.demand(0, 1, gbps(55));
  std::size_t before = 0;
  for (int burst = 0; burst < 50; ++burst) {
    if (burst == 40) before = rig.changes();
    rig.demand(0, 3, gbps(99));
    rig.run(3ms);
    rig.demand(0, 3, Rate());
    rig.run(40ms);
  }
  EXPECT_GT(before, 0);
  EXPECT_EQ(rig.changes(), before);
  rig.demand(0, 3, gbps(99));
  rig.run(13ms);
  EXPECT_TRUE(rig.has({0, 0, 3})) << "a need that lasts must still be met";
}

TEST(Adaptive, WaitsForOtherRowsBeforeEvictingABusyCircuit) {
  Rig rig(fabric_of(4, 2), {{0, 1, 3}, {1, 2, 3}});
  rig.demand(1, 3, gbps(55));
  rig.demand(2, 3, kBusy);
  rig.demand(0, 3, kBusy);
  rig.run(100us);
  EXPECT_THAT(rig.explain(0, 3), HasSubstr("rule out a burst"));
  rig.demand(2, 3, Rate());
  rig.run(5ms);
  EXPECT_TRUE(rig.has({1, 0, 3}));
  EXPECT_EQ(rig.changes(), 1);
}

TEST(Adaptive, BuildsNothingForAStaleTorAndKeepsWhatItSendsOn) {
  Rig rig(fabric_of(8, 1), {{0, 0, 1}});
  rig.planner().observe(seen::Stale{TorId(0), true});
  rig.planner().observe(seen::Stale{TorId(5), true});
  rig.demand(2, 1, kBusy);
  rig.demand(4, 5, kBusy);
  rig.demand(5, 6, kBusy);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(4, 5), HasSubstr("ToR 5 has stopped reporting"));
  rig.planner().observe(seen::Stale{TorId(0), false});
  rig.planner().observe(seen::Stale{TorId(5), false});
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 2, 1}) && rig.has({0, 4, 5}) && rig.has({0, 5, 6}));
}

TEST(Adaptive, GivesAwayThePortsOfADeadTorOnceItsLeaseHasRunOut) {
  Rig rig(fabric_of(8, 1), {{0, 0, 1}, {0, 4, 0}});
  rig.demand(0, 1, kBusy);
  rig.demand(4, 0, kBusy);
  rig.planner().observe(seen::Stale{TorId(0), true});
  rig.demand(2, 1, kBusy);
  rig.demand(4, 5, kBusy);
  rig.run(950ms);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(2, 1), HasSubstr("ToR 0 has stopped reporting, and keeps its receive port"));
  rig.planner().observe(seen::Gone{rig.now(), TorId(0)});
  rig.run(5ms);
  EXPECT_TRUE(rig.has({0, 2, 1}) && rig.has({0, 4, 5}));
}

TEST(Adaptive, KeepsTheCircuitsOfASilentTorThatNobodyNeeds) {
  Rig rig(fabric_of(2048, 2), {{0, 0, 1}});
  rig.demand(0, 1, kBusy);
  rig.planner().observe(seen::Stale{TorId(0), true});
  rig.planner().observe(seen::Gone{rig.now(), TorId(0)});
  run_among_moves(rig, 1100);
  rig.demand(2, 1, kBusy);
  rig.run(5ms);
  EXPECT_TRUE(rig.has({0, 0, 1}) && rig.has({1, 2, 1}));
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("dead ToR"));
}

TEST(Adaptive, DoesNotSayThatASilentTorReports) {
  Rig rig(fabric_of(4, 1));
  rig.demand(0, 1, kBusy);
  rig.planner().observe(seen::Stale{TorId(0), true});
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("ToR 0 has stopped reporting. It last reported 90.0 Gb/s"));
  rig.planner().observe(seen::Gone{rig.now(), TorId(0)});
  EXPECT_THAT(rig.explain(0, 1),
              testing::AllOf(HasSubstr("ToR 0 has stopped reporting, and is taken for dead"),
                             testing::Not(HasSubstr("Gb/s"))));
}

TEST(Adaptive, ReplacesTheCircuitsOfAnUnusableSpine) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}});
  rig.demand(0, 1, kBusy);
  rig.planner().observe(seen::Usable{rig.spine(0), false});
  rig.demand(2, 3, gbps(190));
  rig.run(20ms);
  EXPECT_TRUE(rig.has({1, 0, 1}) && rig.has({1, 2, 3}) && !rig.has({0, 2, 3}));
  rig.planner().observe(seen::Usable{rig.spine(0), true});
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 2, 3}));
}

TEST(Adaptive, OnAStalledSpineReplacesOnlyTheCircuitsThatHaveYetToLight) {
  Rig rig(fabric_of(8, 2), {{0, 0, 1}});
  rig.demand(0, 1, kBusy);
  rig.demand(2, 3, kBusy);
  rig.run(1ms);
  ASSERT_TRUE(rig.has({0, 2, 3}));
  rig.planner().observe(seen::Stalled{rig.spine(0), true});
  rig.demand(4, 5, gbps(190));
  rig.run(2ms);
  EXPECT_TRUE(rig.has({1, 2, 3}) && rig.has({1, 4, 5}));
  EXPECT_FALSE(rig.has({1, 0, 1}) || rig.has({0, 4, 5}));
  rig.planner().observe(seen::Stalled{rig.spine(0), false});
  rig.run(1ms);
  EXPECT_TRUE(rig.has({0, 4, 5}));
}

TEST(Adaptive, AStallCostsNoWorkForTheCircuitsThatAreLit) {
  constexpr int kTors = 512;
  Rig rig(without_fillers(fabric_of(kTors, 2)));
  for (int src = 0; src < kTors; ++src) rig.demand(src, (src + 1) % kTors, kBusy);
  rig.run(200ms);
  for (const bool stalled : {true, false}) {
    rig.planner().observe(seen::Stalled{rig.spine(0), stalled});
    EXPECT_LT(rig.planner().plan(rig.now()).work, kTors);
  }
}

TEST(Adaptive, ACircuitThatFallsIdleOnAStalledSpineStaysUntilThatAnswers) {
  Rig rig(without_fillers(fabric_of(8, 2)));
  rig.demand(0, 1, kBusy);
  rig.run(200ms);
  ASSERT_TRUE(rig.has({0, 0, 1}));
  rig.planner().observe(seen::Stalled{rig.spine(0), true});
  rig.demand(0, 1, Rate());
  rig.demand(0, 2, gbps(190));
  rig.run(50ms);
  EXPECT_TRUE(rig.has({0, 0, 1}) && rig.has({1, 0, 2}));
  rig.planner().observe(seen::Stalled{rig.spine(0), false});
  rig.run(1ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

TEST(Adaptive, ANeedThatOnlySlowSpinesCanMeetGetsTwoCircuitsUntilOneIsLit) {
  for (const bool duplex : {false, true}) {
    Fabric fabric = without_fillers(fabric_of(8, 3));
    fabric.demand_aware.duplex = duplex;
    Rig rig(fabric);
    for (const int spine : {0, 1, 2}) rig.planner().observe(seen::Slow{rig.spine(spine), true});
    rig.demand(0, 1, kBusy);
    rig.run(1ms);
    ASSERT_TRUE(rig.has({0, 0, 1}) && rig.has({1, 0, 1}));
    rig.planner().observe(seen::Stalled{rig.spine(0), true});
    rig.run(1ms);
    EXPECT_EQ(rig.circuits(0, 1), 2) << "the second stands in for the first";
    rig.planner().observe(seen::Stalled{rig.spine(0), false});
    rig.run(20ms);
    rig.demand(0, 2, gbps(190));
    rig.run(1ms);
    EXPECT_EQ(rig.circuits(0, 2), 2);
    EXPECT_EQ(rig.circuits(0, 1), 1);
  }
}

TEST(Adaptive, UsesASlowSpineLastAndMovesNothingForIt) {
  for (const bool duplex : {false, true}) {
    Fabric fabric = without_fillers(fabric_of(8, 2));
    fabric.demand_aware.duplex = duplex;
    Rig rig(fabric);
    rig.demand(0, 1, kBusy);
    rig.run(20ms);
    rig.planner().observe(seen::Slow{rig.spine(0), true});
    rig.demand(2, 3, kBusy);
    rig.demand(4, 5, gbps(190));
    rig.run(20ms);
    EXPECT_TRUE(rig.has({0, 0, 1}));
    EXPECT_TRUE(rig.has({1, 2, 3}) && !rig.has({0, 2, 3}));
    EXPECT_EQ(rig.circuits(4, 5), 2);
    rig.planner().observe(seen::Slow{rig.spine(1), true});
    rig.demand(6, 7, kBusy);
    rig.run(1ms);
    EXPECT_EQ(rig.circuits(6, 7), 1);
  }
}

TEST(Adaptive, GoesAroundAStuckCircuit) {
  Rig rig(fabric_of(4, 2));
  rig.demand(0, 1, kBusy);
  rig.run(1ms);
  rig.planner().observe(seen::Stuck{rig.circuit({0, 0, 1}), true});
  rig.run(100us);
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.demand(2, 1, kBusy);
  rig.run(50ms);
  EXPECT_EQ(rig.circuits(2, 1), 0);
  rig.planner().observe(seen::Stuck{rig.circuit({0, 0, 1}), false});
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(2, 1), 1);
  EXPECT_EQ(rig.circuits(0, 1), 1);
}

TEST(Adaptive, CatchesUpAfterAPause) {
  Rig rig(fabric_of(4, 1));
  rig.pause();
  rig.demand(0, 1, kBusy);
  rig.run(50ms);
  EXPECT_EQ(rig.changes(), 0);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("paused"));
  rig.pause(false);
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

TEST(Adaptive, SplitsALargeShiftIntoStages) {
  Fabric fabric = fabric_of(256, 4);
  fabric.planner.work_per_stage = 100;
  Rig rig(fabric);
  for (int src = 0; src < 256; ++src) rig.demand(src, (src + 1) % 256, gbps(190));
  rig.run(5ms);
  EXPECT_GT(rig.stages().size(), 4);
  EXPECT_EQ(rig.changes(), 512);
}

TEST(Adaptive, WorksAtTheLimitsOfSize) {
  for (const std::size_t tors : {std::size_t{2}, kMaxTors}) {
    for (const std::size_t spines : {0, 1, 17, 64}) {
      Rig rig(fabric_of(tors, spines));
      const int last = static_cast<int>(tors) - 1;
      rig.demand(last, 0, gbps(7000));
      rig.run(1ms);
      EXPECT_EQ(rig.circuits(last, 0), spines);
    }
  }
}

TEST(Adaptive, ExplainsThatAFullReportLeavesAPairOut) {
  Rig rig(fabric_of(64, 1));
  DemandRow row{TorId(0), gbps(60), mib(128)};
  for (const TorId dst : id_range<TorId>(1, 10)) row.pairs.push_back({dst, gbps(30)});
  rig.report(row);
  rig.run(1ms);
  EXPECT_THAT(rig.explain(0, 9), HasSubstr("reports 30.0 Gb/s for ToR 9"));
  EXPECT_THAT(rig.explain(0, 10), HasSubstr("reports only 9 pairs by name, and 60.0 Gb/s for all the rest"));
}

TEST(Adaptive, ExplainsACircuitAsItLights) {
  Rig rig(fabric_of(4, 1));
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("under the 50.0 Gb/s that earns a circuit"));
  rig.demand(0, 1, kBusy);
  rig.run(1ms);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("spine 48 is dark while it moves"));
  rig.run(20ms);
  EXPECT_EQ(rig.explain(0, 1),
            "ToR 0 reports 90.0 Gb/s for ToR 1, which earns 1 circuit. Its circuit on spine 48 is lit.");
}

// The pair's ends have room on different spines. At first it could only evict, for a small gain, which must
// wait.
TEST(Adaptive, ANeedThatWaitsToEvictTakesAShiftThatOpensElsewhere) {
  Rig rig(fabric_of(8, 2), {{1, 0, 3}, {0, 2, 1}, {0, 4, 3}, {1, 2, 5}});
  rig.pin({{0, 4, 3}, {1, 2, 5}});
  rig.demand(0, 3, gbps(80));
  rig.demand(2, 1, gbps(80));
  rig.run(2s);
  rig.demand(0, 1, gbps(100));
  rig.run(10ms);
  ASSERT_EQ(rig.circuits(0, 1), 0);
  rig.pin({{0, 4, 3}});
  rig.run(10ms);
  EXPECT_EQ(rig.circuits(0, 1), 1);
  EXPECT_EQ(rig.circuits(2, 1), 1);
  EXPECT_EQ(rig.circuits(0, 3), 1);
}

}  // namespace
}  // namespace heliostat
