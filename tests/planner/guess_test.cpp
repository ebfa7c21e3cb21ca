#include <gmock/gmock.h>

#include "planner/support/random_demand.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

void expect(Rig& rig, int src, int dst, std::uint8_t circuits, std::uint8_t confidence = 90) {
  rig.planner().set_expected(rig.now(),
                             std::array{Expectation{TorId(src), TorId(dst), circuits, confidence}});
}

TEST(Guess, LightsFreePortsThatTheTrafficThenFinds) {
  Rig rig(fabric_of(4, 4));
  expect(rig, 0, 1, 2);
  rig.run(20ms);
  EXPECT_EQ(rig.circuits(0, 1), 2);
  EXPECT_THAT(rig.explain(0, 1), HasSubstr("lit on a guess"));
  rig.demand(0, 1, gbps(190));
  rig.run(20ms);
  EXPECT_EQ(rig.changes(), 2);
  EXPECT_THAT(rig.explain(0, 1), testing::Not(HasSubstr("guess")));
}

TEST(Guess, WaitsForEvenTheLightestTrafficToEnd) {
  Rig rig(fabric_of(4, 1), {{0, 0, 2}});
  rig.demand(0, 2, Rate(1));
  expect(rig, 0, 1, 1, 100);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 0);
  rig.demand(0, 2, Rate());
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

TEST(Guess, ShiftsNoBusyCircuit) {
  Rig rig(fabric_of(8, 2));
  rig.target({{0, 0, 1}, {1, 2, 3}});
  rig.demand(0, 1, gbps(60));
  rig.demand(2, 3, gbps(60));
  expect(rig, 0, 3, 1, 100);
  rig.run(100ms);
  EXPECT_EQ(rig.changes(), 2);
}

TEST(Guess, YieldsAtOnceAtBothEnds) {
  Rig rig(fabric_of(4, 1));
  expect(rig, 0, 1, 1, 100);
  expect(rig, 2, 3, 1, 100);
  rig.run(20ms);
  rig.demand(0, 3, gbps(50));
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Guess, TheMoreConfidentGetsThePortAndAWithdrawalFreesIt) {
  Rig rig(fabric_of(4, 1));
  expect(rig, 0, 1, 1, 60);
  expect(rig, 0, 2, 1, 80);
  expect(rig, 0, 3, 1, 70);
  rig.run(20ms);
  EXPECT_TRUE(rig.has({0, 0, 2}));
  expect(rig, 0, 2, 0);
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 3}));
}

TEST(Guess, GivesUpItsPlaceInAFullRow) {
  Rig rig(fabric_of(128, 2));
  for (int dst = 64; dst < 128; ++dst) expect(rig, 0, dst, 1);
  for (int dst = 1; dst < 48; ++dst) rig.demand(0, dst, gbps(2));
  rig.demand(0, 48, gbps(190));
  rig.run(1ms);
  EXPECT_EQ(rig.circuits(0, 48), 2);
}

// The circuit that the pair is meant to keep may be the later one to light.
TEST(Guess, LeavesABusyPairItsOnlyLitCircuit) {
  Rig rig(fabric_of(4, 2));
  rig.demand(0, 1, gbps(190));
  rig.run(9ms);
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.planner().lit(std::array{rig.circuit({1, 0, 1})});
  rig.run(500us);
  EXPECT_TRUE(rig.has({1, 0, 1}));
  rig.run(5ms);
  EXPECT_EQ(rig.circuits(0, 1), 1);
  EXPECT_EQ(rig.circuits(0, 2), 1);
}

TEST(Guess, TakesNothingFromABusyPairWhileANewLeaderCannotTellWhatIsLit) {
  Rig rig(fabric_of(4, 2), {{0, 0, 1}, {1, 0, 1}});
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.run(rig.fabric().flight_time());
  EXPECT_EQ(rig.circuits(0, 1), 2);
  rig.run(2 * rig.fabric().flight_time());
  EXPECT_EQ(rig.circuits(0, 2), 1);
}

TEST(Guess, LeavesABusyPairItsOldCircuitThoughANewOneIsWronglySaidToBeLit) {
  Rig rig(fabric_of(4, 2), {{1, 0, 1}});
  rig.demand(0, 1, gbps(90));
  rig.run(50ms);
  rig.demand(0, 1, gbps(190));
  rig.run(2ms);
  rig.planner().lit(std::array{rig.circuit({0, 0, 1})});
  rig.demand(0, 1, gbps(90));
  expect(rig, 0, 2, 1);
  rig.run(2ms);
  EXPECT_TRUE(rig.has({1, 0, 1}));
}

TEST(Guess, TakesSparePortsWhileNeedsThatCannotBeMetKeepTheAdvisersBusy) {
  constexpr int kTors = 256;
  Fabric fabric = fabric_of(kTors, 4);
  fabric.planner.work_per_stage = 300;
  Rig rig(fabric);
  Random random(1);
  for (int turn = 0; turn < 300; ++turn) {
    for (int row = 0; row < 4; ++row) {
      const int src = 2 + any_below(random, kTors - 2);
      DemandRow heavy{TorId(src), Rate(), mib(128)};
      for (int dst = 2 + any_below(random, 40); dst < kTors; dst += 40) {
        if (dst != src) heavy.pairs.push_back({TorId(dst), gbps(random.between(55, 100))});
      }
      rig.report(heavy);
    }
    if (turn == 200) expect(rig, 0, 1, 2);
    rig.run(100us);
  }
  EXPECT_EQ(rig.circuits(0, 1), 2);
}

}  // namespace
}  // namespace heliostat
