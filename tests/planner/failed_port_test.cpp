#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

class FailedPort : public testing::TestWithParam<SwitchPort> {
 protected:
  void set_failed(bool failed) {
    rig_.planner().set_failed(rig_.spine(0), GetParam(), failed);
    rig_.run(50ms);
  }

  Rig rig_{fabric_of(4, 2), {{0, 0, 1}}};
};

TEST_P(FailedPort, ItsPairMovesToAnotherSpineAndMayReturnAfterTheRepair) {
  rig_.demand(0, 1, gbps(90));
  set_failed(true);
  EXPECT_TRUE(rig_.has({1, 0, 1}));
  EXPECT_FALSE(rig_.has({0, 0, 1}));
  rig_.demand(0, 1, gbps(190));
  rig_.run(50ms);
  EXPECT_EQ(rig_.circuits(0, 1), 1);
  set_failed(false);
  EXPECT_EQ(rig_.circuits(0, 1), 2);
}

TEST_P(FailedPort, NothingIsBuiltThereInPlaceOfAnIdleCircuit) {
  set_failed(true);
  rig_.demand(0, 1, gbps(190));
  rig_.run(50ms);
  EXPECT_EQ(rig_.connections(), 1);
}

TEST_P(FailedPort, APinnedCircuitStaysButCountsForNothing) {
  rig_.pin({{0, 0, 1}});
  rig_.demand(0, 1, gbps(90));
  set_failed(true);
  EXPECT_EQ(rig_.circuits(0, 1), 2);
  EXPECT_THAT(rig_.explain(0, 1), testing::HasSubstr("has failed"));
}

TEST_P(FailedPort, NothingMovesWhilePlanningIsPaused) {
  rig_.planner().set_paused(true);
  set_failed(true);
  EXPECT_EQ(rig_.changes(), 0);
}

INSTANTIATE_TEST_SUITE_P(EitherSide, FailedPort,
                         testing::Values(SwitchPort{TorId(0), false}, SwitchPort{TorId(1), true}));

}  // namespace
}  // namespace heliostat
