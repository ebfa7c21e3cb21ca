#include "agents/switch/move_timer.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// The fabric says 10 ms.
class MoveTimerTest : public testing::Test {
 protected:
  static constexpr TorId kSrc{3};

  void send(TorId dst, bool blocked) { timer_.sent(now_, std::array{PortSetting{kSrc, dst, blocked}}); }
  // If `commit` is not 0, the mirror turns ahead, and is opened so much later.
  void move(Duration until_lit, Duration commit = 0s) {
    timer_.turning(kSrc);
    send(TorId(1), commit > 0s);
    now_ += commit;
    if (commit > 0s) send(TorId(1), false);
    now_ += until_lit - commit;
    timer_.take_report(now_, {kSrc, true});
  }
  void move_often(Duration until_lit, Duration commit = 0s) {
    for (std::size_t count = 0; count < MoveTimer::kMovesKept; ++count) move(until_lit, commit);
  }

  Time now_{1000s};
  MoveTimer timer_{Fabric()};
};

TEST_F(MoveTimerTest, ADeviceIsSlowOnlyWhileEachOfItsLastMovesTookThreeTimesTooLong) {
  EXPECT_FALSE(timer_.pace(now_).usual);
  move(5s);
  EXPECT_FALSE(timer_.slow(now_));
  move_often(30ms);
  EXPECT_FALSE(timer_.slow(now_));
  move_often(150ms, 1ms);
  EXPECT_TRUE(timer_.slow(now_));
  EXPECT_EQ(timer_.pace(now_).usual, 150ms);
  move(11ms);
  EXPECT_FALSE(timer_.slow(now_));
}

TEST_F(MoveTimerTest, ALateCommitIsNoFaultOfTheDevice) {
  move_often(101ms, 100ms);
  EXPECT_EQ(timer_.pace(now_).usual, 11ms);
}

TEST_F(MoveTimerTest, AMoveThatIsUndoneOrFailsIsNotTimed) {
  timer_.turning(kSrc);
  send(TorId(1), true);
  send(kNoTor, false);
  timer_.take_report(now_ + 1s, {kSrc, true});
  timer_.turning(kSrc);
  send(TorId(1), false);
  timer_.take_report(now_ + 1s, {kSrc, false});
  EXPECT_FALSE(timer_.pace(now_).usual);
}

TEST_F(MoveTimerTest, AMoveThatIsCutShortCountsOnlyOnceItIsOverdue) {
  const auto cut_short_often = [&](Duration after, TorId next, bool blocked) {
    timer_.forget();
    for (std::size_t count = 0; count < MoveTimer::kMovesKept; ++count) {
      timer_.turning(kSrc);
      send(TorId(1), blocked);
      now_ += after;
      send(next, false);
    }
    return timer_.slow(now_);
  };
  for (const TorId next : {TorId(2), kNoTor}) {
    EXPECT_FALSE(cut_short_often(5ms, next, false));
    EXPECT_FALSE(cut_short_often(100ms, next, true));
    EXPECT_FALSE(timer_.pace(now_).usual);
    EXPECT_TRUE(cut_short_often(100ms, next, false));
  }
}

TEST_F(MoveTimerTest, TheVerdictLapsesButOneMoreSlowMoveRenewsItUnlessContactWasLost) {
  move_often(150ms);
  now_ += MoveTimer::kVerdictLasts;
  EXPECT_FALSE(timer_.slow(now_));
  move(150ms);
  EXPECT_TRUE(timer_.slow(now_));
  timer_.forget();
  move(150ms);
  EXPECT_FALSE(timer_.slow(now_));
}

}  // namespace
}  // namespace heliostat
