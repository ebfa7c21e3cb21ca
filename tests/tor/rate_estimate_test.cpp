#include "agents/tor/rate_estimate.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class Estimate : public testing::Test {
 protected:
  std::int64_t gbps_after(std::int64_t rate_gbps, Duration span) {
    estimate_.add(gbps(rate_gbps), now_, now_ + span, 10ms);
    now_ += span;
    return estimate_.rate() / gbps(1);
  }

  Time now_{1s};
  RateEstimate estimate_;
};

TEST_F(Estimate, BelievesAStartAStepAndAStopAtOnce) {
  EXPECT_EQ(gbps_after(80, 200us), 80);
  gbps_after(80, 20ms);
  EXPECT_EQ(gbps_after(280, 200us), 280);
  gbps_after(280, 20ms);
  EXPECT_EQ(gbps_after(0, 200us), 0);
}

TEST_F(Estimate, BelievesTheEndOfALoneBurst) {
  gbps_after(400, 2ms);
  EXPECT_EQ(gbps_after(0, 200us), 0);
}

TEST_F(Estimate, BelievesAStepThatOneReadShowsOnlyInPart) {
  EXPECT_EQ(gbps_after(30, 250us), 30);
  EXPECT_EQ(gbps_after(80, 250us), 80);
  gbps_after(80, 20ms);
  EXPECT_EQ(gbps_after(60, 250us), 60);
  EXPECT_EQ(gbps_after(20, 250us), 20);
}

TEST_F(Estimate, FollowsARampUntilItTurns) {
  for (const int rate : {20, 40, 60, 80, 100}) EXPECT_EQ(gbps_after(rate, 2ms), rate);
  EXPECT_GT(gbps_after(40, 2ms), 40);
  EXPECT_LT(gbps_after(160, 2ms), 160);
}

TEST_F(Estimate, BelievesTheEndOfRestlessTrafficThatHadNoBreak) {
  gbps_after(100, 1ms);
  gbps_after(0, 1ms);
  for (int i = 0; i < 12; ++i) gbps_after(i % 2 == 0 ? 160 : 40, 1ms);
  EXPECT_EQ(gbps_after(0, 250us), 0);
}

TEST_F(Estimate, AveragesRestlessTraffic) {
  for (int i = 0; i < 20; ++i) gbps_after(i % 2 == 0 ? 160 : 0, 1ms);
  for (int i = 0; i < 20; ++i) EXPECT_NEAR(gbps_after(i % 2 == 0 ? 160 : 0, 1ms), 80, 10);
}

TEST_F(Estimate, BelievesALevelThatHasLasted) {
  for (int i = 0; i < 20; ++i) gbps_after(i % 2 == 0 ? 160 : 0, 1ms);
  for (int i = 0; i < 9; ++i) EXPECT_LT(gbps_after(300, 1ms), 300);
  EXPECT_EQ(gbps_after(300, 1ms), 300);
}

TEST_F(Estimate, CountsGapsBetweenRunsAsSilence) {
  for (int i = 0; i < 40; ++i) {
    gbps_after(400, 100us);
    gbps_after(0, 900us);
  }
  EXPECT_NEAR(estimate_.rate() / gbps(1), 40, 10);
}

}  // namespace
}  // namespace heliostat
