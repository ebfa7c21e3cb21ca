// A flow keeps its place in its receiver's time when another clock jumps.
#include <gtest/gtest.h>

#include "data_plane/rig.h"

namespace heliostat {
namespace {

constexpr Bytes kJumpedFlow{500'000'000};

// The parameter is when the clock jumps, from before the flow's first note to after its last.
class ClockJump : public testing::TestWithParam<int> {
 protected:
  ClockJump() { rig_.run_until(1ms * GetParam()); }

  void expect_delivered_in_its_time() {
    rig_.drain();
    EXPECT_EQ(rig_.finished_flows(), 3);
    Bytes in_time;
    for (const auto& [at, bytes] : rig_.take_deliveries())
      in_time += at >= -10ms && at < 100ms ? bytes : Bytes();
    EXPECT_EQ(in_time, rig_.offered());
  }

  Rig rig_{fabric_of(16, 0, 2),
           {flow(0, 15, kJumpedFlow / 4), flow(0, 15, kJumpedFlow), flow(0, 15, kJumpedFlow / 2)}};
};

TEST_P(ClockJump, OfItsSource) {
  rig_.jump_clock(HostId(0), 1h);
  expect_delivered_in_its_time();
}

TEST_P(ClockJump, OfTheSpines) {
  rig_.jump_spine_clocks(1h);
  expect_delivered_in_its_time();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ClockJump, testing::Range(6, 50, 3));

}  // namespace
}  // namespace heliostat
