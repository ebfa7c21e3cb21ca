#include "protocol/retarget_histogram.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

std::optional<Duration> p99_of_one(Duration time, Duration dark) {
  RetargetHistogram histogram;
  histogram.add(time, dark);
  return histogram.quantile(0.99, dark);
}

TEST(RetargetHistogram, ReadsCloseToTheTimeFarFromTheFloorToo) {
  for (const Duration time :
       {Duration(5ms), Duration(13ms), Duration(70ms), Duration(101ms), Duration(11s)}) {
    EXPECT_GE(p99_of_one(time, 100ms), time * 9 / 10);
    EXPECT_LE(p99_of_one(time, 100ms), time * 3 / 2);
  }
}

TEST(RetargetHistogram, ACircuitThatWasLitTakesNoTimeAndANeedNeverMetRanksLast) {
  RetargetHistogram histogram{.never_met = 2};
  for (int need = 0; need < 98; ++need) histogram.add(0s, 10ms);
  EXPECT_EQ(histogram.quantile(0.5, 10ms), 0s);
  EXPECT_EQ(histogram.quantile(0.99, 10ms), std::nullopt);
}

TEST(RetargetHistogram, GivesNoTimeBeyondItsLastBound) { EXPECT_EQ(p99_of_one(2min, 10ms), std::nullopt); }

}  // namespace
}  // namespace heliostat
