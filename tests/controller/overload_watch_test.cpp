#include "control/controller/live/overload_watch.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

// After 4 s in which the planner is behind for `spell` of each `period`, and then for none of `calm`.
bool shows_overload(Duration spell, Duration period, Duration calm = 0s) {
  OverloadWatch watch;
  Time now(100s);
  for (; now < Time(104s); now += period) {
    watch.note(now, true);
    watch.note(now + spell, false);
  }
  return watch.lasts(now + calm);
}

// Bug 2814.
TEST(OverloadWatch, ShowsAPlannerThatIsBehindInEveryFourthTurn) { EXPECT_TRUE(shows_overload(9ms, 36ms)); }

TEST(OverloadWatch, BurstsAreNoOverload) {
  EXPECT_FALSE(shows_overload(5ms, 100ms));
  EXPECT_FALSE(shows_overload(300ms, 1s));
}

TEST(OverloadWatch, ItEndsAboutASecondAfterThePlannerHasCaughtUp) {
  EXPECT_TRUE(shows_overload(10ms, 10ms, 500ms));
  EXPECT_FALSE(shows_overload(10ms, 10ms, 1100ms));
}

}  // namespace
}  // namespace heliostat
