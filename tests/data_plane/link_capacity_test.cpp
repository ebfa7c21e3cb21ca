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
  for (const int tors : {16, 64, 300, 4096})
    EXPECT_EQ(dropped(fabric_of(tors, 1, 0), shifted(tors, 1, 1, gbps(90), 200ms)), Bytes()) << tors;
}

TEST(LinkCapacity, AnOperatorsOwnMatchingsCarryWhatTheyJoin) {
  for (const int tors : {16, 300, 4096}) {
    const auto matching = [&](int shift) {
      PortMap ports;
      for (int src = 0; src < tors; ++src) ports.emplace_back((src + shift) % tors);
      return ports;
    };
    Fabric statics = fabric_of(tors, 1, 0);
    statics.statics.matchings = {matching(7)};
    EXPECT_EQ(dropped(statics, shifted(tors, 1, 7, gbps(99), 100ms)), Bytes()) << tors;

    // The way 7 further on has two hops, by the links of 2 and 5, which have half a rotor each.
    Fabric rotors = fabric_of(tors, 0, 2);
    rotors.buffer = mib(8);
    rotors.rotors.matchings = {{matching(2), matching(3)}, {matching(3), matching(5)}};
    const Rate link = rotors.rotor_link();
    EXPECT_EQ(dropped(rotors, shifted(tors, 1, 3, link * 99 / 100, 100ms)), Bytes()) << tors;
    EXPECT_EQ(dropped(rotors, shifted(tors, 1, 7, link * 49 / 100, 100ms)), Bytes()) << tors;
    EXPECT_NEAR(ratio(dropped(rotors, shifted(tors, 1, 7, link, 100ms)), (link / 2 * 100ms - mib(8)) * tors),
                1, 0.03);
  }
}

TEST(LinkCapacity, TheLongWayRoundARingFillsEveryLink) {
  Rig rig(fabric_of(17, 1, 0), shifted(17, 1, 16, gbps(12), 500ms));
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(), (gbps(100) / 16 * 500ms + mib(128)) * 17), 1, 0.02);
}

// Four pairs' routes share each link.
TEST(LinkCapacity, RoutesThatShareTheLinksOfALargeRingGetTheirPart) {
  for (const int tors : {300, 4096}) {
    Fabric fabric = fabric_of(tors, 1, 0);
    fabric.buffer = mib(8);
    EXPECT_EQ(dropped(fabric, shifted(tors, 1, 4, gbps(24), 100ms)), Bytes()) << tors;
    EXPECT_NEAR(
        ratio(dropped(fabric, shifted(tors, 1, 4, gbps(50), 100ms)), (gbps(25) * 100ms - mib(8)) * tors), 1,
        0.03);
  }
}

// The ToRs that neither send nor receive relay twice as much as those that do.
TEST(LinkCapacity, HalfOfTheToRsGetThreeQuartersOfTheirRotors) {
  for (const int tors : {65, 257, 1025, 4096}) {
    const Fabric fabric = fabric_of(tors, 0, 32);
    const Rate rotors = fabric.rotor_link() * 32;
    EXPECT_EQ(dropped(fabric, shifted(tors & ~1, 2, 2, rotors * 75 / 100, 100ms)), Bytes()) << tors;
    EXPECT_GT(dropped(fabric, shifted(tors & ~1, 2, 2, rotors * 78 / 100, 100ms)), Bytes()) << tors;
  }
}

// The links into the other half are then full of transit, so only the senders can relay.
TEST(LinkCapacity, HalfOfTheToRsGetHalfOfTheirRotorsToTheOtherHalf) {
  for (const int tors : {65, 257, 4096}) {
    const Fabric fabric = fabric_of(tors, 0, 32);
    const Rate rotors = fabric.rotor_link() * 32;
    EXPECT_EQ(dropped(fabric, shifted(tors & ~1, 2, 1, rotors * 49 / 100, 100ms)), Bytes()) << tors;
    EXPECT_GT(dropped(fabric, shifted(tors & ~1, 2, 1, rotors * 55 / 100, 100ms)), Bytes()) << tors;
  }
}

TEST(LinkCapacity, TwoToRsCanFillTheirRotorsWhetherOrNotTheyShareAHost) {
  for (const auto& [tors, rotors] : {std::pair(9, 8), {257, 8}, {4096, 32}}) {
    const Fabric fabric = fabric_of(tors, 0, rotors);
    const Rate rate = fabric.rotor_link() * rotors * 98 / 100;
    for (const int other : {1, tors / 2 + 1})
      EXPECT_EQ(dropped(fabric, {stream(0, other, rate, 100ms), stream(other, 0, rate, 100ms)}), Bytes())
          << tors;
  }
}

TEST(LinkCapacity, AnOverloadDeliversTheSameWhereverItsToRsAre) {
  for (const int tors : {65, 513, 4096}) {
    const Fabric fabric = fabric_of(tors, 0, 32);
    const auto from_every = [&](int stride) {
      std::vector<TraceRow> rows;
      rows.reserve(tors / 4);
      for (int src = 0; src < tors / 4; ++src)
        rows.push_back(
            stream(src * stride, (src + 1) % (tors / 4) * stride, fabric.rotor_link() * 48, 100ms));
      return rows.front().bytes * std::ssize(rows) - dropped(fabric, rows);
    };
    EXPECT_NEAR(ratio(from_every(1), from_every(4)), 1, 0.001) << tors;
  }
}

// Two senders move their circuits to one receiver, whose rotors cannot take their place.
Bytes dropped_by_move(const Fabric& fabric, Rate each, Duration at, std::size_t hosts) {
  Rig rig(fabric, {stream(20, 0, each, 80ms), stream(40, 0, each, 80ms)}, hosts);
  const auto for_each_circuit = [&](void (Rig::*change)(int, int, int), int first) {
    for (int index = 0; index < 8; ++index) (rig.*change)(first + index, index < 4 ? 20 : 40, 0);
  };
  for_each_circuit(&Rig::connect, 0);
  rig.run_until(at);
  for_each_circuit(&Rig::release, 0);
  rig.run_until(at + 10ms);
  for_each_circuit(&Rig::connect, 8);
  rig.drain();
  EXPECT_NEAR(ratio(rig.delivered(Path::kCircuit), gbps(800) * 70ms), 1, 0.01);
  return rig.dropped();
}

TEST(LinkCapacity, AMoveDropsTheSameWhereverItFallsInAFrame) {
  for (const auto& [tors, hosts] : {std::pair(65, 4), {257, 4}, {1025, 16}, {4096, 16}}) {
    Fabric fabric = fabric_of(tors, 4, tors < 1000 ? 16 : 32);
    fabric.demand_aware.spines = 16;
    fabric.rotors.slot = tors < 4096 ? fabric.rotors.slot : 2us;
    const Rate rotors = fabric.rotor_link() * static_cast<std::int64_t>(fabric.rotors.spines);
    const Bytes excess = gbps(700) * 10ms - fabric.relay_queue() * (tors - 3);
    for (const Duration at : {30000us, 32300us, 35000us, 38100us}) {
      EXPECT_NEAR(ratio(dropped_by_move(fabric, (rotors + gbps(700)) / 2, at, hosts), excess), 1, 0.03)
          << tors << " ToRs, at " << in_ms(at);
    }
  }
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
