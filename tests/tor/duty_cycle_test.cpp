#include "agents/tor/duty_cycle.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class DutyCycleTest : public testing::Test {
 protected:
  static constexpr Duration kFlight = 12ms;

  void run(Rate rate, Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) duty_.add(rate, now_, now_ + 1ms, kFlight);
  }
  void take_turns(Duration burst, Duration pause, int turns) {
    for (int turn = 0; turn < turns; ++turn) {
      run(Rate(), pause);
      run(gbps(200), burst);
    }
  }
  [[nodiscard]] std::optional<Demand> demand(Rate ports = gbps(1600)) const {
    return duty_.demand(kFlight, ports);
  }

  DutyCycle duty_;
  Time now_ = Time(1s);
};

TEST_F(DutyCycleTest, ShortPhasesAskForTheSameWhetherSendingOrNot) {
  take_turns(4ms, 12ms, 3);
  EXPECT_EQ(demand(), (Demand{gbps(200), 25}));
  run(Rate(), 10ms);
  EXPECT_EQ(demand(), (Demand{gbps(200), 25}));
}

TEST_F(DutyCycleTest, LongPhasesAreFollowedAndKeepAPriceInAPause) {
  take_turns(48ms, 48ms, 4);
  EXPECT_EQ(demand(), std::nullopt);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(), (Demand{gbps(200), 25}));
}

TEST_F(DutyCycleTest, StillLongerPhasesGiveUpTheirPortsInAPauseThatFitsAMove) {
  take_turns(90ms, 25ms, 3);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(), std::nullopt);
}

TEST_F(DutyCycleTest, AShortStepOfManyIsFollowedUnlessThereArePortsForAll) {
  take_turns(20ms, 60ms, 5);
  EXPECT_EQ(demand(gbps(200)), std::nullopt);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(gbps(200)), std::nullopt);
  EXPECT_EQ(demand(gbps(800)), (Demand{gbps(200), 25}));
}

TEST_F(DutyCycleTest, SuchAStepHoldsNoPortsAfterOnlyOnePause) {
  take_turns(15ms, 30ms, 2);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(), std::nullopt);
}

TEST_F(DutyCycleTest, OneReturnIsNoPatternUnlessTheBurstsAreAlike) {
  take_turns(30ms, 10ms, 1);
  take_turns(60ms, 10ms, 1);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(), std::nullopt);
  take_turns(8ms, 200ms, 1);
  take_turns(8ms, 8ms, 1);
  run(Rate(), 1ms);
  EXPECT_EQ(demand(), (Demand{gbps(200), 50}));
}

TEST_F(DutyCycleTest, APhaseThatGoesOnEndsThePattern) {
  take_turns(4ms, 4ms, 5);
  run(gbps(200), 10ms);
  EXPECT_EQ(demand(), std::nullopt);
  take_turns(4ms, 4ms, 10);
  ASSERT_NE(demand(), std::nullopt);
  run(Rate(), 14ms);
  EXPECT_EQ(demand(), std::nullopt);
  EXPECT_FALSE(duty_.forgotten());
  run(Rate(), 90ms);
  EXPECT_TRUE(duty_.forgotten());
}

}  // namespace
}  // namespace heliostat
