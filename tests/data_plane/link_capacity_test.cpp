// Capacity follows from the real matchings and the real load, however the ToRs are numbered.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

// Every `stride`-th ToR sends to the one `shift` further on.
std::vector<TraceRow> shifted(int tors, int stride, int shift, Rate rate, Duration duration) {
  std::vector<TraceRow> rows;
  for (int src = 0; src < tors; src += stride)
    rows.push_back(stream(src, (src + shift) % tors, rate, duration));
  return rows;
}

Bytes dropped(const Fabric& fabric, std::vector<TraceRow> rows, std::size_t hosts = 4) {
  Rig rig(fabric, std::move(rows), hosts);
  rig.drain();
  EXPECT_EQ(rig.delivered() + rig.dropped(), rig.offered());
  return rig.dropped();
}

// One generated static spine is a ring.
TEST(LinkCapacity, NeighboursOnARingEachHaveTheirOwnLink) {
  for (const int tors : {16, 64, 300})
    EXPECT_EQ(dropped(fabric_of(tors, 1, 0), shifted(tors, 1, 1, gbps(90), 200ms)), Bytes()) << tors;
}

TEST(LinkCapacity, TheLongWayRoundARingFillsEveryLink) {
  Rig rig(fabric_of(17, 1, 0), shifted(17, 1, 16, gbps(12), 500ms));
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), (gbps(100) / 16 * 500ms + mib(128)) * 17), 1, 0.02);
}

// The ToRs that neither send nor receive relay twice as much as those that do.
TEST(LinkCapacity, HalfOfTheToRsGetThreeQuartersOfTheirRotors) {
  const Fabric fabric = fabric_of(65, 0, 16);
  const Rate rotors = fabric.rotor_link() * 16;
  EXPECT_EQ(dropped(fabric, shifted(64, 2, 2, rotors * 75 / 100, 100ms)), Bytes());
  EXPECT_GT(dropped(fabric, shifted(64, 2, 2, rotors * 80 / 100, 100ms)), Bytes());
}

TEST(LinkCapacity, TwoToRsCanFillTheirRotorsWhetherOrNotTheyShareAHost) {
  for (const int other : {1, 5}) {
    EXPECT_EQ(
        dropped(fabric_of(9, 0, 8), {stream(0, other, gbps(672), 100ms), stream(other, 0, gbps(672), 100ms)}),
        Bytes());
  }
}

TEST(LinkCapacity, AnOverloadDeliversTheSameWhereverItsToRsAre) {
  for (const int tors : {65, 513}) {
    const Fabric fabric = fabric_of(tors, 0, 16);
    const auto from_every = [&](int stride) {
      std::vector<TraceRow> rows;
      rows.reserve(tors / 4);
      for (int src = 0; src < tors / 4; ++src)
        rows.push_back(
            stream(src * stride, (src + 1) % (tors / 4) * stride, fabric.rotor_link() * 24, 100ms));
      return rows.front().bytes * std::ssize(rows) - dropped(fabric, rows);
    };
    EXPECT_NEAR(ratio(from_every(1), from_every(4)), 1, tors == 65 ? 0.001 : 0.03) << tors;
  }
}

TEST(LinkCapacity, AMoveDropsTheSameWhereverItFallsInAFrame) {
  const auto moved_at = [](Duration at) {
    Rig rig(fabric_of(65, 4, 16), {stream(20, 0, gbps(750), 80ms), stream(40, 0, gbps(750), 80ms)});
    rig.connect(0, 20, 0);
    rig.connect(1, 40, 0);
    rig.run_until(at);
    rig.release(0, 20, 0);
    rig.release(1, 40, 0);
    rig.run_until(at + 10ms);
    rig.connect(2, 20, 0);
    rig.connect(3, 40, 0);
    rig.drain();
    EXPECT_NEAR(ratio(rig.delivered(Path::kCircuit), gbps(200) * 70ms), 1, 0.01);
    return rig.dropped();
  };
  const Bytes excess = (gbps(1500) - fabric_of(65, 4, 16).rotor_link() * 16) * 10ms;
  const Bytes at_relays = fabric_of(65, 4, 16).relay_queue() * 62;
  for (const Duration at : {30000us, 32300us, 35000us, 38100us})
    EXPECT_NEAR(ratio(moved_at(at), excess - at_relays), 1, 0.03) << in_ms(at);
}

TEST(LinkCapacity, ShortFlowsInAPermutationPayForBothHops) {
  const Fabric fabric = fabric_of(128, 0, 64);
  std::vector<TraceRow> rows;
  rows.reserve(128);
  for (int src = 0; src < 128; ++src) rows.push_back(flow(src, (src + 37) % 128, Bytes(100'000'000)));
  Rig rig(fabric, rows);
  rig.drain();
  ASSERT_EQ(rig.finish_times().size(), 128);
  for (const auto& [line, time] : rig.finish_times())
    EXPECT_NEAR(ratio(time, Bytes(100'000'000) / (fabric.rotor_link() * 32)), 1, 0.05);
}

TEST(LinkCapacity, WhatARehearsalAssumesOfTheControlNetworkChangesNoDrops) {
  std::vector<TraceRow> rows;
  for (int src = 1; src < 300; ++src) rows.push_back(stream(src, 0, gbps(20), 30ms));
  Fabric fabric = fabric_of(300, 4, 8);
  const Bytes usual = dropped(fabric, rows);
  fabric.rehearsal.hop = 100ms;
  EXPECT_GT(usual, Bytes());
  EXPECT_EQ(dropped(fabric, rows), usual);
}

}  // namespace
}  // namespace heliostat
