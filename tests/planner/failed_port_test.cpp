#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

class FailedPort : public testing::TestWithParam<SwitchPort> {
 protected:
  void set_failed(bool failed) {
    rig_.planner().observe(seen::FailedPort{rig_.spine(0), GetParam(), failed});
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
  rig_.pause();
  set_failed(true);
  EXPECT_EQ(rig_.changes(), 0);
}

INSTANTIATE_TEST_SUITE_P(EitherSide, FailedPort,
                         testing::Values(SwitchPort{TorId(0), false}, SwitchPort{TorId(1), true}));

TEST(FailedPorts, ACircuitThatCannotLightGainsNothing) {
  for (const bool pins : {false, true}) {
    Fabric fabric = without_fillers(fabric_of(9, 1));
    fabric.statics.spines = 0;
    fabric.rotors.spines = 2;
    Rig rig(fabric, {{0, 0, 2}});
    rig.planner().observe(seen::FailedPort{rig.spine(0), {TorId(1), true}, true});
    rig.demand(0, 1, gbps(160));
    rig.demand(0, 2, gbps(85));
    pins ? rig.pin({{0, 0, 1}}) : rig.target({{0, 0, 1}});
    rig.run(500ms);
    EXPECT_TRUE(rig.has({0, 0, 2})) << pins;
  }
}

TEST(FailedPorts, APinOrStepThatHasEndedFreesItsSoundPort) {
  for (const bool pins : {false, true}) {
    Rig rig(fabric_of(4, 1));
    rig.planner().observe(seen::FailedPort{rig.spine(0), {TorId(1), true}, true});
    pins ? rig.pin({{0, 0, 1}}) : rig.target({{0, 0, 1}});
    rig.run(1ms);
    ASSERT_TRUE(rig.has({0, 0, 1}));
    rig.keep_dark();
    pins ? rig.pin({}) : rig.cancel_steps();
    rig.demand(0, 2, gbps(90));
    rig.run(100ms);
    EXPECT_TRUE(rig.has({0, 0, 2})) << pins;
  }
}

}  // namespace
}  // namespace heliostat
