// Planning and checks of room allow for every part that is out of use, whatever the cause.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

Fabric with_spines(std::size_t tors, std::size_t statics, std::size_t rotors, std::size_t steered) {
  Fabric fabric = without_fillers(fabric_of(tors, steered));
  fabric.statics.spines = statics;
  fabric.rotors.spines = rotors;
  return fabric;
}

// Each of the pairs is too light to earn a circuit while its receiver's rotors have room.
void start_incast(Rig& rig, int senders, Rate each) {
  for (int src = 0; src < senders; ++src) rig.demand(src, static_cast<int>(rig.fabric().tors) - 1, each);
  rig.run(500ms);
  ASSERT_EQ(rig.connections(), 0);
}

class WhatWorks : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Tors, WhatWorks, testing::Values(32, 200));

TEST_P(WhatWorks, SteadyLightPairsGetCircuitsOnceARotorHasDiedOrBeenDrained) {
  for (const bool dies : {true, false}) {
    Rig rig(with_spines(GetParam(), 2, 2, 8));
    start_incast(rig, 6, gbps(15));
    if (dies) rig.planner().observe(seen::Faults{rig.dead_spines({2})});
    if (!dies) rig.drain({{{.spine = SpineId(2)}}});
    rig.run(2s);
    EXPECT_GT(rig.connections(), 0) << dies;
  }
}

TEST_P(WhatWorks, ARotorThatFlapsMovesNoCircuit) {
  Rig rig(with_spines(GetParam(), 2, 2, 8));
  start_incast(rig, 6, gbps(15));
  for (int flap = 0; flap < 12; ++flap) {
    rig.planner().observe(seen::Faults{flap % 2 == 0 ? rig.dead_spines({2}) : LinkFaults()});
    rig.run(400ms);
  }
  EXPECT_EQ(rig.connections(), 0);
}

TEST_P(WhatWorks, DeadToRsRelayNothing) {
  Rig rig(with_spines(GetParam(), 4, 4, 8));
  start_incast(rig, 8, gbps(22));
  rig.planner().observe(seen::Faults{{{std::nullopt, TorId(8), TorId(8 + (GetParam() / 2))}}});
  rig.run(2s);
  EXPECT_GT(rig.connections(), 0);
}

TEST_P(WhatWorks, AToRWithNoOtherPathGetsCircuitsOnlyOnceThereIsTraffic) {
  Fabric fabric = fabric_of(GetParam(), 4);
  fabric.statics.spines = fabric.rotors.spines = 2;
  for (const TorId last_cut_off : {TorId(1), TorId(fabric.tors - 1)}) {
    Rig rig(fabric);
    LinkFaults cut;
    for (const int spine : {0, 1, 2, 3}) cut.push_back({SpineId(spine), TorId(0), last_cut_off});
    rig.planner().observe(seen::Faults{cut});
    rig.run(2s);
    EXPECT_EQ(rig.connections(), 0);
    rig.demand(0, 9, gbps(15));
    rig.run(1s);
    const auto connections = rig.connections();
    EXPECT_GT(connections, 0);
    rig.run(4s);
    EXPECT_EQ(rig.connections(), connections);
  }
}

// Whether a pair's only circuit outlasts a drain that comes together with the faults.
bool drain_waits(const Fabric& fabric, Rate rate, const LinkFaults& faults) {
  Rig rig(fabric, {{0, 0, 9}});
  rig.demand(0, 9, rate);
  rig.planner().observe(seen::Faults{faults});
  rig.drain({{{.spine = rig.spine(0)}}});
  rig.run(3s);
  return rig.has({0, 0, 9});
}

TEST_P(WhatWorks, ABrokenLinkAtEitherEndIsNoRoomForADrain) {
  const Fabric fabric = with_spines(GetParam(), 0, 6, 1);
  EXPECT_FALSE(drain_waits(fabric, gbps(150), {}));
  for (const TorId end : {TorId(0), TorId(9)}) {
    LinkFaults cut;
    for (const int spine : {0, 1, 2, 3, 4}) cut.push_back({SpineId(spine), end, end});
    EXPECT_TRUE(drain_waits(fabric, gbps(150), cut));
  }
}

TEST_P(WhatWorks, ThePacketNetworkIsRoomWhileBothEndsReachOneOfItsSwitches) {
  Fabric fabric = with_spines(GetParam(), 0, 0, 1);
  fabric.packet.speed = gbps(800);
  const TorId last(fabric.tors - 1);
  EXPECT_FALSE(drain_waits(fabric, gbps(100), {{SpineId(1), TorId(0), last}}));
  EXPECT_TRUE(drain_waits(fabric, gbps(100), {{SpineId(1), TorId(0), last}, {SpineId(2), TorId(0), last}}));
  EXPECT_TRUE(
      drain_waits(fabric, gbps(100), {{SpineId(1), TorId(9), TorId(9)}, {SpineId(2), TorId(9), TorId(9)}}));
}

}  // namespace
}  // namespace heliostat
