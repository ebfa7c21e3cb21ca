#include <gtest/gtest.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

void suggest(Rig& rig, Rig::Link link) { rig.planner().suggest(rig.now(), std::array{rig.circuit(link)}); }

TEST(Suggestion, IsTakenWhileItsPortsAreFreeAndOtherPairsKeepOffThem) {
  Rig rig(fabric_of(8, 4));
  suggest(rig, {2, 0, 1});
  suggest(rig, {0, 4, 5});
  rig.demand(0, 1, gbps(90));
  rig.demand(3, 5, gbps(90));
  rig.run(100us);
  EXPECT_TRUE(rig.has({2, 0, 1}));
  EXPECT_TRUE(rig.has({1, 3, 5}));
  EXPECT_EQ(rig.changes(), 2);
}

TEST(Suggestion, ThatHasLostItsPortEvictsNothing) {
  Rig rig(fabric_of(8, 4), {{2, 3, 1}});
  rig.demand(3, 1, gbps(90));
  suggest(rig, {2, 0, 1});
  rig.demand(0, 1, gbps(90));
  rig.run(100us);
  EXPECT_TRUE(rig.has({2, 3, 1}));
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

TEST(Suggestion, BuildsNothingWithoutDemandAndIsSoonForgotten) {
  Rig rig(fabric_of(8, 4));
  suggest(rig, {2, 0, 1});
  rig.run(50ms);
  EXPECT_EQ(rig.changes(), 0);
  rig.demand(0, 1, gbps(90));
  rig.run(100us);
  EXPECT_TRUE(rig.has({0, 0, 1}));
}

}  // namespace
}  // namespace heliostat
