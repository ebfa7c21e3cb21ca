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
