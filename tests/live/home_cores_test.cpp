#include "runtime/system/home_cores.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/system/process.h"

namespace heliostat {
namespace {

class HomeCoresTest : public testing::Test {
 protected:
  void SetUp() override {
    if (all_.size() < 2) GTEST_SKIP() << "needs two cores";
  }
  void TearDown() override { keep_to_cores(all_); }

  // Returns whether the thread came to have these cores.
  static bool work_until_on(const std::vector<int>& cores, HomeCores& keeper) {
    for (const Time end = clock_now() + 60s; allowed_cores() != cores && clock_now() < end;)
      keeper.review(clock_now());
    return allowed_cores() == cores;
  }

  const std::vector<int> all_ = allowed_cores();
  const std::vector<int> home_{all_.back()};
};

TEST_F(HomeCoresTest, AThreadThatHardlyWaitsStaysHome) {
  HomeCores keeper({home_, all_});
  for (int hours = 1; hours < 5; ++hours) {
    keeper.review(clock_now() + 1h * hours);
    EXPECT_EQ(allowed_cores(), home_);
  }
}

TEST_F(HomeCoresTest, ACrowdedThreadLeavesAndLaterReturns) {
  HomeCores keeper({home_, all_});
  std::vector<std::jthread> crowd(3);  // They inherit the home.
  for (std::jthread& thread : crowd) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) continue;
    });
  }
  EXPECT_TRUE(work_until_on(all_, keeper));
  crowd.clear();
  EXPECT_TRUE(work_until_on(home_, keeper));
}

TEST_F(HomeCoresTest, AThreadWithoutAHomeIsLeftAlone) {
  keep_to_cores(home_);
  HomeCores keeper({{}, all_});
  keeper.review(clock_now() + 1h);
  EXPECT_EQ(allowed_cores(), home_);
}

}  // namespace
}  // namespace heliostat
