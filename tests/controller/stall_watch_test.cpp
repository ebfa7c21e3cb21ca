#include "control/controller/live/stall_watch.h"

#include <gtest/gtest.h>

#include "support/driver.h"

namespace heliostat {
namespace {

constexpr SpineId kWatched(48);

class StallWatchTest : public testing::Test {
 protected:
  // Returns when a busy switch that never answers comes to count as stalled, or kNever.
  Time stall(SpineId spine) {
    for (Time now = kStart; now != kNever;) {
      const StallWatch::Step step = watch_.advance(now, spine, true);
      if (step.stalled) return now;
      now = step.next;
    }
    return kNever;
  }

  // The switch is busy, and is heard once in each period. Returns how often it comes to count as stalled.
  int stalls_when_heard_each(Duration period, int periods) {
    int stalls = 0;
    for (int heard = 0; heard < periods; ++heard) {
      for (const Time end = now_ + period; now_ < end; now_ += 100us)
        stalls += watch_.advance(now_, kWatched, true).stalled ? 1 : 0;
      watch_.reset(kWatched);
    }
    return stalls;
  }

  Time now_ = kStart;
  StallWatch watch_{Fabric()};
};

TEST_F(StallWatchTest, ABusySwitchIsStalledAfterTwoSilentPeriodsAndUntilItIsHeard) {
  EXPECT_EQ(stall(kWatched), kStart + 20ms);
  EXPECT_TRUE(watch_.stalled(kWatched));
  EXPECT_TRUE(watch_.reset(kWatched));
  EXPECT_FALSE(watch_.stalled(kWatched));
}

TEST_F(StallWatchTest, OneThatHasStalledIsSlowUntilItHasAnsweredPromptlyForASecond) {
  const auto stays_idle = [&](Time& now, Duration span, bool answers) {
    for (const Time end = now + span; now < end; now += 1ms) {
      if (watch_.advance(now, kWatched, false).ask && answers) watch_.reset(kWatched);
    }
  };
  Time now = stall(kWatched);
  for (int again = 0; again < 5; ++again) {
    watch_.reset(kWatched);
    stays_idle(now, 700ms, true);
    EXPECT_TRUE(watch_.slow(kWatched));
    stays_idle(now, 30ms, false);
  }
  watch_.reset(kWatched);
  stays_idle(now, 1001ms, true);
  EXPECT_FALSE(watch_.slow(kWatched));
}

TEST_F(StallWatchTest, ASlowOneIsGivenUpSoonerButNotWithinTwoRoundTrips) {
  for (const Duration round_trip : {0ms, 3ms}) {
    watch_ = StallWatch(Fabric());
    watch_.set_round_trip(round_trip);
    stall(kWatched);
    watch_.reset(kWatched);
    const Duration silence = stall(kWatched) - kStart;
    EXPECT_GT(silence, 2 * round_trip + 1ms);
    EXPECT_LT(silence, 2 * round_trip + 4ms);
  }
}

TEST_F(StallWatchTest, ASlowOneThatIsOnlyBusyIsNotGivenUpAgainAndAgain) {
  ASSERT_EQ(stalls_when_heard_each(25ms, 1), 1);
  EXPECT_LE(stalls_when_heard_each(8ms, 100), 2);
  EXPECT_TRUE(watch_.slow(kWatched));
  EXPECT_EQ(stalls_when_heard_each(25ms, 2), 2);
  EXPECT_EQ(stalls_when_heard_each(4ms, 1), 1);
}

TEST_F(StallWatchTest, AnIdleSwitchIsNotAsked) {
  watch_.advance(kStart, kWatched, false);
  EXPECT_FALSE(watch_.advance(kStart + 1s, kWatched, false).ask);
}

TEST_F(StallWatchTest, ALeaderThatWasPausedAsksBeforeItJudges) {
  watch_.advance(kStart, kWatched, true);
  const StallWatch::Step step = watch_.advance(kStart + 1s, kWatched, true);
  EXPECT_TRUE(step.ask);
  EXPECT_FALSE(step.stalled);
}

TEST_F(StallWatchTest, AQuarterOfTheSwitchesAtMostAreStalledWhileNoneAnswers) {
  for (const SpineId spine : id_range<SpineId>(48, 52)) EXPECT_NE(stall(spine), kNever);
  EXPECT_EQ(stall(SpineId(52)), kNever);
  watch_.reset(kWatched);
  EXPECT_NE(stall(SpineId(52)), kNever);
}

TEST_F(StallWatchTest, MoreAreStalledOnceAnotherHasAnsweredARollCall) {
  for (const SpineId spine : id_range<SpineId>(48, 52)) stall(spine);
  ASSERT_EQ(stall(SpineId(52)), kNever);
  EXPECT_TRUE(watch_.advance(kStart + 20ms, SpineId(60), false).ask);
  EXPECT_FALSE(watch_.advance(kStart + 20ms, SpineId(60), false).ask);
  watch_.heard();
  EXPECT_TRUE(watch_.advance(kStart + 21ms, SpineId(52), true).stalled);
}

}  // namespace
}  // namespace heliostat
