#include "fabric/need.h"

#include <gtest/gtest.h>

namespace heliostat {
namespace {

class PairNeedsTest : public testing::Test {
 protected:
  static Time at(Duration time) { return Time(time); }
  void sends(Duration time, std::int64_t rate) { needs_.set_rate(at(time), gbps(rate), gbps(100)); }

  UntimedNeeds untimed(std::int64_t lit) {
    UntimedNeeds sum;
    needs_.count_untimed([&] { return lit; }, sum);
    return sum;
  }

  PairNeeds needs_;
};

TEST_F(PairNeedsTest, ACircuitBeyondThoseDueMeetsNoNeed) {
  sends(1ms, 140);
  EXPECT_EQ(needs_.meet(1), at(1ms));
  EXPECT_EQ(needs_.meet(2), kNever);
}

TEST_F(PairNeedsTest, ALaterRiseDoesNotRestartAnEarlierWait) {
  sends(1ms, 100);
  sends(9ms, 300);
  EXPECT_EQ(needs_.meet(1), at(1ms));
  EXPECT_EQ(needs_.meet(2), at(9ms));
}

TEST_F(PairNeedsTest, AReplacementMeetsNoNeedButTheNextCircuitDoes) {
  sends(1ms, 200);
  needs_.meet(1);
  EXPECT_EQ(needs_.meet(1), kNever);
  EXPECT_EQ(needs_.meet(2), at(1ms));
}

TEST_F(PairNeedsTest, ANeedThatEndedStartsAfresh) {
  sends(1ms, 100);
  needs_.meet(1);
  sends(2ms, 0);
  sends(90ms, 100);
  EXPECT_EQ(needs_.meet(1), at(90ms));
}

TEST_F(PairNeedsTest, ANeedWhoseCircuitIsLitCountsOnceAndLeavesTheNextToWait) {
  sends(1ms, 300);
  EXPECT_EQ(untimed(2).lit_already, 2);
  EXPECT_EQ(untimed(2).lit_already, 0);
  EXPECT_EQ(needs_.meet(3), at(1ms));
  EXPECT_EQ(untimed(3).lit_already, 0);
}

TEST_F(PairNeedsTest, ANeedIsNeverMetIfItLastsLongEnoughToBeScored) {
  sends(0ms, 200);
  needs_.meet(1);
  sends(30ms, 300);
  sends(60ms, 0);
  EXPECT_EQ(untimed(1).never_met, 1);
  EXPECT_EQ(untimed(1).never_met, 0);
}

}  // namespace
}  // namespace heliostat
