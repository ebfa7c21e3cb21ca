// Drains and removals in a fabric whose circuits relay.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

constexpr int kNone = kNoTor.value;

// Each ToR has 200 Gb/s besides its circuits.
Fabric beside_packets(std::size_t tors, std::size_t spines) {
  Fabric fabric = fabric_of(tors, spines);
  fabric.statics.spines = fabric.rotors.spines = 0;
  fabric.packet.speed = gbps(200);
  return fabric;
}

// ToRs 2 to 5 each join 0 to 1, and the circuit from 0 to ToR `n` is on spine `n - 2`.
class FourRelays : public testing::Test {
 protected:
  FourRelays() { rig_.pause(); }

  void offer(Rate rate) {
    rig_.demand(0, 1, rate);
    rig_.run(50ms);
  }
  bool removes(int spine) {
    rig_.target({{spine, 0, kNone}});
    rig_.run(100ms);
    return !rig_.has({spine, 0, spine + 2});
  }

  Rig rig_{
      beside_packets(16, 5),
      {{0, 0, 2}, {1, 0, 3}, {2, 0, 4}, {3, 0, 5}, {0, 2, 1}, {1, 3, 1}, {2, 4, 1}, {3, 5, 1}, {4, 0, 6}}};
};

TEST_F(FourRelays, RemovalsGoWhileTheRoutesThatAreLeftHaveRoom) {
  offer(gbps(350));
  EXPECT_TRUE(removes(0));
  EXPECT_TRUE(removes(1));
  EXPECT_FALSE(removes(2));
  offer(gbps(250));
  rig_.run(DemandPeaks::kSpan);
  EXPECT_FALSE(rig_.has({2, 0, 4}));
}

TEST_F(FourRelays, RemovalsThatComeTogetherDoNotCountOnEachOther) {
  offer(gbps(350));
  rig_.target({{0, 0, kNone}, {1, 3, kNone}, {2, 0, kNone}, {3, 5, kNone}});
  rig_.run(2s);
  std::int64_t routes = 0;
  for (int relay = 2; relay <= 5; ++relay) routes += rig_.circuits(0, relay) * rig_.circuits(relay, 1);
  EXPECT_GE(routes, 2);
}

TEST_F(FourRelays, AConnectThatLeavesAPortEmptyIsARemoval) {
  offer(gbps(550));
  rig_.target({{0, 9, 2}});
  rig_.pin({{1, 9, 3}});
  rig_.run(1s);
  EXPECT_EQ(rig_.changes(), 0);
  offer(gbps(250));
  rig_.run(DemandPeaks::kSpan);
  EXPECT_EQ(rig_.planner().progress().carried.changes_left, 0);
}

TEST_F(FourRelays, AnOverloadElsewhereHoldsNothingBack) {
  rig_.demand(10, 11, gbps(900));
  offer(gbps(350));
  EXPECT_TRUE(removes(0));
}

TEST_F(FourRelays, ForceTakesOneThatIsNeeded) {
  offer(gbps(550));
  ASSERT_FALSE(removes(0));
  rig_.let_go({{0, 0, 2}});
  rig_.run(100ms);
  EXPECT_FALSE(rig_.has({0, 0, 2}));
}

TEST_F(FourRelays, ALoadedCircuitsOwnTrafficMustFitWithoutThem) {
  rig_.target({{4, 0, 1}});
  offer(gbps(350));
  rig_.drain({{{.spine = rig_.spine(4)}}});
  rig_.run(200ms);
  EXPECT_TRUE(rig_.has({4, 0, 1}));
  offer(gbps(100));
  rig_.run(DemandPeaks::kSpan);
  EXPECT_FALSE(rig_.has({4, 0, 1}));
}

// On average the static links have room for the excess, but transit fills some ToRs' whole.
TEST(FullStaticLinks, AreNoReasonToTakeTheLastRelays) {
  Fabric fabric = beside_packets(24, 1);
  fabric.statics.spines = 2;
  Rig rig(fabric);
  std::vector<DemandRow> rows = rig.rows();
  for (DemandRow& row : rows) row.remainder = gbps(row.src == TorId(0) ? 225 : 35);
  rig.report(rows);
  rig.pause();
  rig.target({{0, 0, 1}, {0, 1, 2}});
  rig.run(100ms);
  rig.drain({{{.spine = rig.spine(0)}}});
  rig.run(100ms);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

}  // namespace
}  // namespace heliostat
