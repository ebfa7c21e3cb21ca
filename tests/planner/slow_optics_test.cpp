#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

constexpr int kSlowTors = 32;
constexpr int kSlowSpines = 8;
constexpr Duration kSlowMove = 200ms;
constexpr Rate kLoadWithRoom = gbps(1400);
constexpr Rate kLoadThatRelays = gbps(3400);
constexpr Rate kLoadThatSwamps = gbps(6000);

Fabric slow_optics_fabric() {
  Fabric fabric = fabric_of(kSlowTors, kSlowSpines);
  fabric.demand_aware.reconfiguration = kSlowMove;
  return fabric;
}

// A fabric whose ports are all lit, and whose ToRs each spread so much over the others.
class SlowOptics : public testing::Test {
 protected:
  void start(Rate spread, const Fabric& fabric = slow_optics_fabric()) {
    rig_.emplace(fabric);
    set_spread(spread);
    rig_->run(3 * kSlowMove);
    at_start_ = rig_->connections();
  }
  void set_spread(Rate spread) {
    std::vector<DemandRow> rows = rig_->rows();
    for (DemandRow& row : rows) row.remainder = spread;
    rig_->report(rows);
  }
  void announce(int src, int dst, std::uint8_t circuits) {
    rig_->planner().observe(seen::Expected{{Expectation{TorId(src), TorId(dst), circuits, 100}}});
  }
  // How many circuits a new pair has, half a move after it was announced to need most of its sender's ports.
  std::int64_t first_circuits_of_a_notice(int src) {
    const int dst = strangers(src, 1).front();
    announce(src, dst, 6);
    rig_->run(kSlowMove / 2);
    const std::int64_t circuits = rig_->circuits(src, dst);
    announce(src, dst, 0);
    return circuits;
  }

  // ToRs to which `src` has no circuit.
  [[nodiscard]] std::vector<int> strangers(int src, std::size_t most) const {
    std::vector<int> found;
    for (int dst = 0; dst < kSlowTors && found.size() < most; ++dst) {
      if (dst != src && rig_->circuits(src, dst) == 0) found.push_back(dst);
    }
    return found;
  }
  [[nodiscard]] std::int64_t circuits_to(int src, std::span<const int> peers) const {
    return std::ranges::count_if(peers, [&](int dst) { return rig_->circuits(src, dst) > 0; });
  }
  [[nodiscard]] std::size_t moves() const { return rig_->connections() - at_start_; }
  [[nodiscard]] bool is_all_lit() const {
    return std::cmp_equal(rig_->wiring().circuits().size(), kSlowTors * kSlowSpines);
  }

  // Each ToR has a new hot pair in every round, which lasts so long.
  void play_hot_spots(int rounds, Duration each) {
    for (int round = 0; round < rounds; ++round) {
      const int step = 1 + (rounds_played_++ % (kSlowTors - 1));
      for (int src = 0; src < kSlowTors; ++src) rig_->demand(src, (src + step) % kSlowTors, gbps(95));
      rig_->run(each);
      for (int src = 0; src < kSlowTors; ++src) rig_->demand(src, (src + step) % kSlowTors, Rate());
    }
  }

  std::optional<Rig> rig_;
  std::size_t at_start_ = 0;
  int rounds_played_ = 0;
};

TEST_F(SlowOptics, ASilentFabricLightsEveryPortOnce) {
  start(Rate());
  EXPECT_TRUE(is_all_lit());
  rig_->run(100 * kSlowMove);
  EXPECT_EQ(moves(), 0);
}

TEST_F(SlowOptics, TheTimeToLockCountsAsPartOfAMove) {
  Fabric fabric = fabric_of(kSlowTors, kSlowSpines);
  fabric.demand_aware.lock = kSlowMove;
  start(Rate(), fabric);
  EXPECT_TRUE(is_all_lit());
}

TEST_F(SlowOptics, PortsStayDarkWhereTorsDoNotRelay) {
  Fabric fabric = slow_optics_fabric();
  fabric.data_plane.relay_over_circuits = false;
  start(kLoadThatRelays, fabric);
  EXPECT_EQ(rig_->changes(), 0);
}

TEST_F(SlowOptics, HotSpotsThatEndWithinAFewMovesMoveNothing) {
  start(kLoadThatRelays);
  play_hot_spots(12, 3 * kSlowMove);
  EXPECT_EQ(moves(), 0);
}

TEST_F(SlowOptics, APairGetsACircuitOnceItHasLastedFourMoves) {
  start(kLoadThatRelays);
  const int dst = strangers(0, 1).front();
  rig_->demand(0, dst, gbps(100));
  rig_->run(3 * kSlowMove);
  EXPECT_EQ(moves(), 0);
  EXPECT_THAT(rig_->explain(0, dst), HasSubstr("The optics are slow, so the need must last"));
  rig_->run(3 * kSlowMove / 2);
  EXPECT_EQ(rig_->circuits(0, dst), 1);
}

TEST_F(SlowOptics, WhereHotSpotsUsuallyLastANewOneWaitsForNothing) {
  start(kLoadThatRelays);
  play_hot_spots(2, 12 * kSlowMove);
  rig_->run(2 * kSlowMove);
  const int dst = strangers(0, 1).front();
  rig_->demand(0, dst, gbps(100));
  rig_->run(kSlowMove / 10);
  EXPECT_EQ(rig_->circuits(0, dst), 1);
}

TEST_F(SlowOptics, APairGetsFurtherCircuitsOnlyOnceItHasLastedFarLonger) {
  start(kLoadThatRelays);
  const int dst = strangers(0, 1).front();
  rig_->demand(0, dst, gbps(300));
  rig_->run(20 * kSlowMove);
  EXPECT_EQ(rig_->circuits(0, dst), 1);
  rig_->run(10 * kSlowMove);
  EXPECT_EQ(rig_->circuits(0, dst), 3);
  rig_->demand(0, dst, Rate());
  rig_->run(10 * kSlowMove);
  EXPECT_EQ(rig_->circuits(0, dst), 1);
  EXPECT_TRUE(is_all_lit());
}

TEST_F(SlowOptics, ThePortsThatAMoveLeavesAreLitInTheSameStage) {
  start(kLoadThatRelays);
  const std::size_t stages = rig_->stages().size();
  rig_->demand(0, strangers(0, 1).front(), gbps(100));
  rig_->run(8 * kSlowMove);
  EXPECT_EQ(rig_->stages().size(), stages + 1);
  EXPECT_TRUE(is_all_lit());
}

TEST_F(SlowOptics, ATorThatDependsOnRelaysMovesOnePortAtATime) {
  start(kLoadThatRelays);
  const std::vector<int> peers = strangers(0, 6);
  for (const int dst : peers) rig_->demand(0, dst, gbps(100));
  rig_->run(9 * kSlowMove / 2);
  EXPECT_EQ(circuits_to(0, peers), 1);
  rig_->run(kSlowMove);
  EXPECT_EQ(circuits_to(0, peers), 2);
  rig_->run(8 * kSlowMove);
  EXPECT_EQ(circuits_to(0, peers), 6);
}

TEST_F(SlowOptics, ATorWithRoomMovesItsWholeAllowanceAtOnce) {
  start(kLoadWithRoom);
  const std::vector<int> peers = strangers(0, 6);
  for (const int dst : peers) rig_->demand(0, dst, gbps(100));
  rig_->run(9 * kSlowMove / 2);
  EXPECT_EQ(circuits_to(0, peers), rig_->fabric().planner.dark_ports_per_tor);
}

TEST_F(SlowOptics, ALoneHotPairOnAnIdleFabricWaitsForNothing) {
  start(Rate());
  const int dst = strangers(0, 1).front();
  rig_->demand(0, dst, gbps(100));
  rig_->run(kSlowMove / 10);
  EXPECT_EQ(rig_->circuits(0, dst), 1);
}

TEST_F(SlowOptics, AnIdleFabricRisksOnlyAFewMovesAtATime) {
  start(Rate());
  play_hot_spots(1, kSlowMove / 2);
  EXPECT_GT(moves(), 0);
  EXPECT_LT(moves(), kSlowTors / 2);
}

TEST_F(SlowOptics, PortsAreStillLitAgainLongAfterTheTrafficHasEnded) {
  start(kLoadThatRelays);
  set_spread(Rate());
  rig_->run(30s);
  rig_->target({{0, 0, strangers(0, 1).front()}});
  rig_->run(8 * kSlowMove);
  EXPECT_TRUE(is_all_lit());
}

// Bug 5061.
TEST_F(SlowOptics, AnAnnouncedPairGetsAllItsCircuitsAtOnceWhereNoRelaysAreNeeded) {
  start(kLoadWithRoom);
  rig_->run(6 * kSlowMove);
  EXPECT_EQ(first_circuits_of_a_notice(0), 6);
}

TEST_F(SlowOptics, SoDoesOneWhoseTrafficHasBegun) {
  start(kLoadWithRoom);
  rig_->run(6 * kSlowMove);
  const int dst = strangers(0, 1).front();
  announce(0, dst, 3);
  rig_->demand(0, dst, gbps(300));
  rig_->run(kSlowMove / 2);
  EXPECT_EQ(rig_->circuits(0, dst), 3);
}

// Bug 5062.
TEST_F(SlowOptics, InALullANoticeMovesOnePortAtATime) {
  start(kLoadWithRoom);
  EXPECT_EQ(first_circuits_of_a_notice(0), 1) << "the planner has not watched for long enough";
  set_spread(kLoadThatSwamps);
  rig_->run(10 * kSlowMove);
  set_spread(kLoadWithRoom);
  rig_->run(10 * kSlowMove);
  EXPECT_EQ(first_circuits_of_a_notice(10), 1);
  rig_->run(20 * kSlowMove);
  EXPECT_EQ(first_circuits_of_a_notice(20), 6);
}

// Bug 5063.
TEST_F(SlowOptics, LastingTrafficThatSwampsTheRelaysGetsItsCircuitsAtOnce) {
  start(kLoadThatSwamps);
  const std::vector<int> peers = strangers(0, 3);
  for (const int dst : peers) rig_->demand(0, dst, gbps(200));
  rig_->run(kSlowMove / 2);
  for (const int dst : peers) EXPECT_EQ(rig_->circuits(0, dst), 2);
}

// Bug 5066.
TEST_F(SlowOptics, ASenderWhoseQueuesStandDoesNotWaitLongerForFurtherCircuits) {
  start(kLoadWithRoom);
  const int dst = strangers(0, 1).front();
  rig_->demand(0, dst, gbps(300));
  rig_->run(2 * kSlowMove);
  DemandRow row = rig_->rows()[0];
  row.congested = true;
  rig_->report(row);
  rig_->run(6 * kSlowMove);
  EXPECT_EQ(rig_->circuits(0, dst), 3);
}

TEST_F(SlowOptics, BriefTrafficThatSwampsThemStopsMovingAnything) {
  start(kLoadThatSwamps);
  play_hot_spots(4, kSlowMove);
  const std::size_t before = moves();
  play_hot_spots(20, kSlowMove);
  EXPECT_EQ(moves(), before);
}

// The fabric file says 10 ms. Lone hot pairs come one after another, so that each move is timed.
class OpticsSlowerThanStated : public SlowOptics {
 protected:
  void play_slowly(bool by_device) {
    start(Rate(), fabric_of(kSlowTors, kSlowSpines));
    rig_->set_dark_time(kSlowMove);
    for (int spine = 0; spine < kSlowSpines; ++spine)
      rig_->planner().observe(seen::Slow{rig_->spine(spine), true, by_device});
    for (int src = 0; src < kSlowTors; ++src) {
      rig_->demand(src, (src + 1) % kSlowTors, gbps(100));
      rig_->run(2 * kSlowMove);
    }
  }
};

TEST_F(OpticsSlowerThanStated, CountAsSlowOnceTheSwitchesHaveFoundThemSo) {
  play_slowly(true);
  EXPECT_TRUE(is_all_lit());
  const std::size_t before = moves();
  set_spread(kLoadThatRelays);
  rig_->demand(0, strangers(0, 1).front(), gbps(100));
  rig_->run(3 * kSlowMove);
  EXPECT_EQ(moves(), before);
}

TEST_F(OpticsSlowerThanStated, DoNotWhereOnlyTheControllerOrTheAgentsAreLate) {
  play_slowly(false);
  EXPECT_LE(rig_->wiring().circuits().size(), 2 * kSlowTors);
}

}  // namespace
}  // namespace heliostat
