// What earns a circuit as the rotors and static spines fill, and as demand holds or pauses.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

constexpr int kWorthTors = 256;

// Every ToR sends `rate` to each of the next `peers`, and spreads `background` over all.
void report_rings(Rig& rig, int peers, Rate rate, Rate background) {
  std::vector<DemandRow> rows = rig.rows();
  const int tors = static_cast<int>(rows.size());
  for (DemandRow& row : rows) {
    row.remainder = background;
    row.pairs.clear();
    for (int peer = 1; peer <= peers; ++peer)
      row.pairs.push_back({TorId((row.src.value + peer) % tors), rate});
    std::ranges::sort(row.pairs, {}, &PairDemand::dst);
  }
  rig.report(rows);
}

TEST(Bar, LightPairsGetCircuitsOnlyOnceTheRotorsFill) {
  Rig rig(without_fillers(fabric_of(kWorthTors, 16)));
  report_rings(rig, 4, gbps(10), gbps(1000));
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  report_rings(rig, 4, gbps(10), gbps(3100));
  rig.run(3ms);
  EXPECT_EQ(rig.connections(), 4 * kWorthTors);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("has lowered the bar from 50.0"));
  report_rings(rig, 4, gbps(10), Rate());
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 4 * kWorthTors) << "a circuit that carries traffic stays";
}

TEST(Bar, EvenTrafficThatFitsItsOwnRotorSlotsMovesNothing) {
  Rig rig(fabric_of(49, 16));
  report_rings(rig, 48, gbps(45), Rate());
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
}

TEST(Bar, ACrowdedReceiverGivesItsPortsToLightSenders) {
  for (const auto& [rate, circuits] : {std::pair{gbps(5), 0U}, {gbps(20), 16U}}) {
    Rig rig(without_fillers(fabric_of(kWorthTors, 16)));
    for (int src = 1; src <= 200; ++src) rig.demand(src, 0, rate);
    rig.run(100ms);
    EXPECT_EQ(rig.changes(), circuits);
  }
}

TEST(Bar, AStandingQueueLowersItAtThatSenderAlone) {
  Rig rig(without_fillers(fabric_of(kWorthTors, 16)));
  rig.demand(2, 3, gbps(10));
  rig.report(DemandRow{TorId(0), Rate(), mib(128), {{TorId(1), gbps(10)}}, true});
  rig.run(3ms);
  EXPECT_EQ(rig.circuits(0, 1), 1);
  EXPECT_EQ(rig.changes(), 1);
}

TEST(Bar, ShortBurstsLowerItIfTheyWouldOverfillTheOtherSpines) {
  for (const auto& [rotors, circuits] : {std::pair{32U, 0}, {3U, 4}}) {
    Fabric fabric = without_fillers(fabric_of(32, 4));
    fabric.statics.spines = 3;
    fabric.rotors.spines = rotors;
    Rig rig(fabric);
    rig.report(DemandRow{TorId(0), Rate(), mib(128), {{TorId(5), gbps(350), 20}}});
    rig.run(100ms);
    EXPECT_EQ(rig.circuits(0, 5), circuits);
  }
}

TEST(Bar, NeedsThatAreAboutToBeMetDoNotLowerIt) {
  Rig rig(fabric_of(kWorthTors, 16));
  report_rings(rig, 1, gbps(1200), gbps(1000));
  rig.demand(0, 9, gbps(10));
  rig.run(100ms);
  EXPECT_EQ(rig.circuits(0, 1), 12);
  EXPECT_EQ(rig.circuits(0, 9), 0);
}

TEST(Bar, StaysHigherAtATorWhoseTrafficIsPredicted) {
  Rig rig(fabric_of(kWorthTors, 16));
  rig.planner().observe(seen::Expected{{Expectation{TorId(0), TorId(9), 1, 90}}});
  rig.run(1ms);
  report_rings(rig, 1, gbps(10), gbps(3100));
  rig.run(3ms);
  EXPECT_EQ(rig.circuits(0, 1), 0);
  EXPECT_EQ(rig.circuits(2, 3), 1);
}

// Every ToR sends 40 Gb/s to each of the next 16, which fill its ports, and at times much more to one other.
class StopAndGo : public testing::Test {
 protected:
  static constexpr int kTors = 128;
  static constexpr int kRingStep = 37;

  void run_phase(Rate ring, Duration length, Rate background = gbps(2200)) {
    std::vector<DemandRow> rows = rig_.rows();
    for (DemandRow& row : rows) {
      row.remainder = background;
      row.pairs.clear();
      for (int peer = 1; peer <= 16; ++peer)
        row.pairs.push_back({TorId((row.src.value + peer) % kTors), gbps(40)});
      if (ring > Rate()) row.pairs.push_back({TorId((row.src.value + kRingStep) % kTors), ring});
      std::ranges::sort(row.pairs, {}, &PairDemand::dst);
    }
    rig_.report(rows);
    rig_.run(length);
  }
  [[nodiscard]] std::int64_t ring_circuits() const {
    std::int64_t circuits = 0;
    for (int src = 0; src < kTors; ++src) circuits += rig_.circuits(src, (src + kRingStep) % kTors);
    return circuits;
  }

  Rig rig_{fabric_of(kTors, 16)};
};

TEST_F(StopAndGo, ARingTakesAllItsPortsFromLightPairsAtOnce) {
  run_phase(Rate(), 50ms);
  ASSERT_GT(rig_.connections(), 15 * kTors);
  run_phase(gbps(1600), 5ms);
  EXPECT_EQ(ring_circuits(), 16 * kTors);
}

TEST_F(StopAndGo, ItKeepsThemThroughAPauseButNotForEver) {
  run_phase(gbps(1600), 100ms);
  run_phase(gbps(1540), 200us);  // A pair's end can fall within a read of the counters.
  run_phase(Rate(), 200ms);
  EXPECT_EQ(ring_circuits(), 16 * kTors);
  EXPECT_THAT(rig_.explain(0, 1), HasSubstr("kept for heavier pairs"));
  run_phase(Rate(), 1s);
  EXPECT_EQ(rig_.circuits(0, 1), 1);
}

TEST(Pause, TheQueueThatAHeavyPairLeavesDoesNotGiveItsPortsToLightOnes) {
  Rig rig(without_fillers(fabric_of(32, 2)), {{0, 0, 5}, {1, 0, 5}});
  const auto report = [&](Rate heavy, bool congested, Duration span) {
    DemandRow row{TorId(0), Rate(), mib(128), {{TorId(1), gbps(30)}}, congested};
    if (heavy > Rate()) row.pairs.push_back({TorId(5), heavy});
    rig.report(row);
    rig.run(span);
  };
  report(gbps(900), true, 100ms);
  report(Rate(), true, 21ms);
  report(Rate(), true, 4ms);
  report(Rate(), false, 100ms);
  EXPECT_EQ(rig.circuits(0, 5), 2);
  report(Rate(), true, 30ms);
  EXPECT_EQ(rig.circuits(0, 1), 1) << "a queue of their own does";
}

TEST(Share, ThreePairsThatTakeTurnsSplitThePorts) {
  Rig rig(fabric_of(kWorthTors, 16));
  rig.report(DemandRow{TorId(0),
                       Rate(),
                       mib(128),
                       {{TorId(1), gbps(800), 33}, {TorId(2), gbps(800), 33}, {TorId(3), gbps(800), 33}},
                       true});
  rig.run(1s);
  for (const int dst : {1, 2, 3}) EXPECT_GE(rig.circuits(0, dst), 5);
}

TEST(Sweep, OneNewNeedDoesNotEmptyThePortsOfARingThatHasPaused) {
  Rig rig(fabric_of(kWorthTors, 16));
  report_rings(rig, 1, gbps(800), Rate());
  rig.run(30ms);
  report_rings(rig, 0, Rate(), Rate());
  rig.run(1ms);
  rig.demand(0, 9, gbps(100));
  rig.run(200ms);
  EXPECT_GE(rig.wiring().circuits().size(), (8 * kWorthTors) - 2);
}

TEST(Sweep, APairThatOnlyWaitedForAPortEmptiesNoOthers) {
  Rig rig(fabric_of(kWorthTors, 4));
  rig.demand(0, 1, gbps(400));
  rig.demand(0, 2, gbps(60));
  rig.run(100ms);
  rig.demand(0, 1, Rate());
  rig.run(100ms);
  EXPECT_EQ(rig.circuits(0, 2), 1);
  EXPECT_EQ(rig.circuits(0, 1), 3);
}

TEST_F(StopAndGo, ItYieldsThemInAPauseToPairsThatWouldOtherwiseQueue) {
  run_phase(gbps(1600), 100ms);
  run_phase(Rate(), 20ms, gbps(3400));
  EXPECT_EQ(rig_.circuits(0, 1), 1);
}

// The senders' rotors have room, so the receiver's static downlinks stay empty.
TEST(Bar, FallsAtAReceiverWhoseRotorsAloneAreFull) {
  Rig rig(fabric_of(128, 16));
  for (int src = 1; src < 128; ++src) rig.demand(src, 0, gbps(24));
  rig.run(10ms);
  EXPECT_EQ(rig.connections(), 16);
}

TEST(Share, EachCircuitIsWorthWhatItCarriesOnAverage) {
  Rig rig(fabric_of(kWorthTors, 2));
  rig.report(DemandRow{TorId(0), Rate(), mib(128), {{TorId(1), gbps(200), 60}, {TorId(2), gbps(900), 20}}});
  rig.run(20ms);
  EXPECT_EQ(rig.circuits(0, 1), 2);
  EXPECT_THAT(rig.explain(0, 2), HasSubstr("during 20% of the time, under"));
}

// Whether a pair of 95 Gb/s takes the only port from one of 75, beside a pair that is steady or not.
bool takes_port_for_a_small_gain(bool restless) {
  Rig rig(fabric_of(kWorthTors, 1), {{0, 0, 1}});
  rig.demand(0, 1, gbps(75));
  for (int step = 0; step < 40; ++step) {
    if (step == 4) rig.demand(0, 2, gbps(95));
    rig.demand(4, 5, gbps(restless && step % 2 == 1 ? 60 : 90));
    rig.run(10ms);
  }
  return rig.has({0, 0, 2});
}

TEST(Steadiness, APairThatEndsSoonAfterAFailoverIsNotTakenForAShortOne) {
  Rig rig(fabric_of(16, 2));
  rig.demand(0, 1, gbps(98));
  rig.demand(0, 2, gbps(55));
  rig.run(300ms);
  rig.fail_over();
  rig.run(12ms);
  rig.demand(0, 1, Rate());
  rig.demand(0, 3, gbps(98));
  rig.run(30ms);
  rig.demand(0, 4, gbps(98));
  rig.run(5ms);
  EXPECT_EQ(rig.circuits(0, 4), 1);
}

TEST(Steadiness, ASmallGainIsWorthAMoveOnlyWhileDemandHolds) {
  EXPECT_TRUE(takes_port_for_a_small_gain(false));
  EXPECT_FALSE(takes_port_for_a_small_gain(true));
}

// All ToRs from 3 up want twice the ports that they have, for new partners every two flight times.
void change_partners(Rig& rig, int first_turn, int turns) {
  const int others = static_cast<int>(rig.fabric().tors) - 3;
  for (int turn = first_turn; turn < first_turn + turns; ++turn) {
    std::vector<DemandRow> rows;
    for (int tor = 0; tor < others; ++tor) {
      DemandRow& row = rows.emplace_back(DemandRow{TorId(3 + tor), Rate(), mib(128)});
      for (const int shift : {(2 * turn) + 1, (2 * turn) + 2})
        row.pairs.push_back({TorId(3 + ((tor + shift) % others)), gbps(98)});
      std::ranges::sort(row.pairs, {}, &PairDemand::dst);
    }
    rig.report(rows);
    rig.run(2 * rig.fabric().flight_time());
  }
}

TEST(Steadiness, AmongBriefNeedsOnlyOneThatLastsEvictsABusyCircuit) {
  Rig rig(without_fillers(fabric_of(64, 1)));
  rig.demand(0, 1, gbps(55));
  change_partners(rig, 0, 10);
  rig.demand(0, 2, gbps(98));
  change_partners(rig, 10, 1);
  EXPECT_TRUE(rig.has({0, 0, 1}));
  change_partners(rig, 11, 3);
  EXPECT_TRUE(rig.has({0, 0, 2}));
}

}  // namespace
}  // namespace heliostat
