// How pairs share the ports of a side that has too few.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

Fabric with_rotors(std::size_t rotors) {
  Fabric fabric = without_fillers(fabric_of(33, 8));
  fabric.statics.spines = 2;
  fabric.rotors.spines = rotors;
  return fabric;
}

TEST(Balance, SendersThatComeTogetherAreLeftWithAsMuchEach) {
  Rig rig(with_rotors(32));
  rig.demand(1, 0, gbps(600));
  rig.demand(2, 0, gbps(800));
  rig.demand(3, 0, gbps(600));
  rig.run(100ms);
  EXPECT_THAT((std::array{rig.circuits(1, 0), rig.circuits(2, 0), rig.circuits(3, 0)}),
              testing::ElementsAre(2, 4, 2));
  EXPECT_EQ(rig.changes(), 8);
}

TEST(Balance, ALatecomerGetsItsShareOnlyIfTheOtherPathsAreFull) {
  for (const auto& [rotors, share] : {std::pair{4, 4}, {32, 0}}) {
    Rig rig(with_rotors(rotors));
    rig.demand(0, 1, gbps(800));
    rig.run(50ms);
    rig.demand(0, 2, gbps(800));
    rig.run(3s);
    EXPECT_EQ(rig.circuits(0, 2), share);
    EXPECT_EQ(rig.changes(), 8 + share);
  }
}

// Every hop sends 650 Gb/s one way, and the other paths take 300.
void start_ring_in_two_halves(Rig& rig, int hops) {
  for (const int half : {0, 1}) {
    for (int hop = half; hop < hops; hop += 2)
      rig.demand(hop, (hop + 1) % static_cast<int>(rig.fabric().tors), gbps(650));
    rig.run(200ms);
  }
}

Fabric duplex_beside_packets(std::size_t tors) {
  Fabric fabric = without_fillers(fabric_of(tors, 8));
  fabric.statics.spines = fabric.rotors.spines = 0;
  fabric.packet.speed = gbps(300);
  fabric.demand_aware.duplex = true;
  return fabric;
}

void expect_no_more_moves(Rig& rig) {
  const std::size_t changes = rig.changes();
  rig.run(3s);
  EXPECT_EQ(rig.changes(), changes);
}

// The last ring is longer than one move may be, and the open chains must give up direct traffic.
TEST(Balance, HopsOfADuplexRingThatStartLateGetTheirShare) {
  for (const auto& [tors, hops] : {std::pair{4, 4}, {16, 16}, {600, 600}, {16, 15}, {16, 3}}) {
    Rig rig(duplex_beside_packets(static_cast<std::size_t>(tors)));
    start_ring_in_two_halves(rig, hops);
    rig.run(1s);
    for (int hop = 0; hop < hops; ++hop)
      ASSERT_GE(rig.circuits(hop, (hop + 1) % tors), 4) << tors << " " << hops;
    expect_no_more_moves(rig);
  }
}

// The ToRs send as much without circuits either way, but no pair is left with all of that.
TEST(Balance, ASecondPermutationGetsHalfOfThePorts) {
  constexpr int kTors = 33;
  Rig rig(with_rotors(4));
  for (const int step : {1, 5}) {
    for (int src = 0; src < kTors; ++src) rig.demand(src, (src + step) % kTors, gbps(800));
    rig.run(1s);
  }
  for (int src = 0; src < kTors; ++src) {
    EXPECT_EQ(rig.circuits(src, (src + 1) % kTors), 4);
    EXPECT_EQ(rig.circuits(src, (src + 5) % kTors), 4);
  }
  expect_no_more_moves(rig);
}

// One circuit holds the ports that two others could use.
TEST(Balance, APairGoesDarkForOthersThatLackLessOnlyOnceDemandIsSteady) {
  for (const auto& [rate, at_once] : {std::pair{gbps(100), 1}, {gbps(400), 0}}) {
    Rig rig(without_fillers(fabric_of(33, 1)), {{0, 0, 1}});
    rig.demand(0, 1, rate);
    rig.demand(0, 2, gbps(100));
    rig.demand(3, 1, gbps(100));
    rig.run(3ms);
    EXPECT_EQ(rig.circuits(0, 2), at_once);
    rig.run(1s);
    EXPECT_EQ(rig.circuits(0, 2) + rig.circuits(3, 1), 2);
  }
}

}  // namespace
}  // namespace heliostat
