#include "control/planner/demand/traffic_history.h"

#include <gtest/gtest.h>

namespace heliostat::planning {
namespace {

class TrafficHistoryTest : public testing::Test {
 protected:
  static constexpr Rate kTrickle{184};

  void offer(Rate total, Duration span) {
    now_ += span;
    history_.advance(now_, [&] { return total; });
  }

  Time now_{1s};
  TrafficHistory history_{5s, gbps(100)};
};

TEST_F(TrafficHistoryTest, TheEndOfLightTrafficIsALull) {
  offer(gbps(5), 3s);
  EXPECT_TRUE(history_.is_busy());
  offer(Rate(), 100ms);
  EXPECT_FALSE(history_.is_busy());
  offer(gbps(5), 100ms);
  EXPECT_NE(history_.resumed_at(), kLongAgo);
}

// Bug 4863.
TEST_F(TrafficHistoryTest, TheEndOfATrickleIsNone) {
  offer(kTrickle, 3s);
  offer(Rate(), 100ms);
  EXPECT_TRUE(history_.is_busy());
  offer(kTrickle, 100ms);
  EXPECT_EQ(history_.resumed_at(), kLongAgo);
}

TEST_F(TrafficHistoryTest, ATrickleDoesNotHideThePauseBetweenRareBursts) {
  for (int burst = 0; burst < 4; ++burst) {
    offer(gbps(300), 100ms);
    offer(kTrickle, 2s);
  }
  EXPECT_FALSE(history_.is_busy());
}

}  // namespace
}  // namespace heliostat::planning
