#include "experiment/sim/scale_search.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "base/random.h"

namespace heliostat {
namespace {

constexpr ScaleRange kWideRange{1e-12, 1e12};

Trials search_curve(const std::function<Trial(double)>& rehearse, const CapacityLimits& limits = {},
                    ScaleRange range = kWideRange) {
  Trials trials;
  while (const std::optional<double> scale = next_scale(trials, limits, range)) {
    trials.all.push_back(rehearse(*scale));
    if (trials.all.size() > 50) break;
  }
  return trials;
}

Trial dropping(double scale, double share) {
  return {scale, share > 1e-4 ? Trial::Verdict::kDrops : Trial::Verdict::kCarried, share};
}

void expect_within_one_percent(const Trials& trials) {
  ASSERT_NE(trials.largest_carried(), nullptr);
  ASSERT_NE(trials.smallest_not_carried(), nullptr);
  EXPECT_GT(trials.smallest_not_carried()->scale, trials.scale());
  EXPECT_LE(trials.smallest_not_carried()->scale, trials.scale() * 1.0100001);
}

TEST(ScaleSearch, FindsAKneeOfAnySizeAndSharpness) {
  Random random(1);
  for (int turn = 0; turn < 2000; ++turn) {
    const double knee = std::pow(10.0, 16 * random.fraction() - 8);
    const double power = 1 + 3 * random.fraction();
    SCOPED_TRACE(fmt::format("knee {}, power {}", knee, power));
    const Trials trials = search_curve(
        [&](double scale) { return dropping(scale, std::pow(std::max(0.0, 1 - knee / scale), power)); });
    expect_within_one_percent(trials);
    EXPECT_LE(trials.all.size(), 22);
  }
}

TEST(ScaleSearch, InWindowsItFollowsTheDropsAndStillFindsASuddenKnee) {
  Random random(2);
  std::array<std::size_t, 2> steps{};
  for (int turn = 0; turn < 500; ++turn) {
    const double answer = 1 + 3 * random.fraction();
    const double power = 4 + 12 * random.fraction();
    const double knee = answer * (0.7 + random.fraction());
    const auto smooth = [&](double scale) { return dropping(scale, 1e-4 * std::pow(scale / answer, power)); };
    const auto sudden = [&](double scale) { return scale > knee ? dropping(scale, 1) : smooth(scale); };
    const ScaleRange windowed{kWideRange.least, kWideRange.most, true};
    expect_within_one_percent(search_curve(sudden, {}, windowed));
    expect_within_one_percent(search_curve(smooth, {}, windowed));
    EXPECT_LE(search_curve(sudden, {}, windowed).all.size(), 15);
    steps[0] += search_curve(smooth).all.size();
    steps[1] += search_curve(smooth, {}, windowed).all.size();
  }
  EXPECT_LT(steps[1], steps[0] * 3 / 4);
}

TEST(ScaleSearch, TriesAFewLighterLoadsOfALongTraceWhereNoTrialHasBeen) {
  Trials trials{.all = {dropping(100, 0), dropping(101, 1)}};
  EXPECT_EQ(few_lighter_scales(trials, kWideRange), (std::vector<double>{91, 82, 64}));
  trials.all.push_back(dropping(80, 0));
  EXPECT_EQ(few_lighter_scales(trials, kWideRange), (std::vector<double>{91, 64}));
  EXPECT_TRUE(few_lighter_scales({.all = {dropping(1, 1)}}, kWideRange).empty());
}

// Expected to fail: what is left of bug 2812.
TEST(ScaleSearch, FindsALighterLoadThatDropsHoweverNarrowItsBand) {
  const auto rehearse = [](double scale) {
    return dropping(scale, scale > 1 || (scale > 0.9041 && scale < 0.9049) ? 1 : 0);
  };
  const Trials trials = search_curve(rehearse);
  std::vector<double> lighter = lighter_scales(trials.scale(), kWideRange);
  std::ranges::copy(untried_scales_below(trials.scale(), trials, kWideRange), std::back_inserter(lighter));
  const bool found = std::ranges::any_of(
      lighter, [&](double scale) { return rehearse(scale).verdict == Trial::Verdict::kDrops; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(found), "found");
}

TEST(ScaleSearch, EndsWhenTheSharesAreNoise) {
  Random random(1);
  for (int turn = 0; turn < 2000; ++turn) {
    expect_within_one_percent(search_curve([&](double scale) {
      return dropping(scale, scale < 0.1 ? 0 : scale > 10 ? 1 : std::pow(10.0, -8 * random.fraction()));
    }));
  }
}

TEST(ScaleSearch, FlowsThatTakeAsLongAsTheyAreLargeNeedFewTrials) {
  const Trials trials = search_curve(
      [](double scale) {
        const double ms = 10 + 37 * scale;
        return Trial{scale,
                     ms > 1000 ? Trial::Verdict::kSlowFlows : Trial::Verdict::kCarried,
                     0,
                     {{"flows", {{"max_ms", ms}}}}};
      },
      {.most_completion_ms = 1000});
  expect_within_one_percent(trials);
  EXPECT_LE(trials.all.size(), 5);
}

TEST(ScaleSearch, LoadsTriedBelowARoughAnswerServeTheFinalOne) {
  const ScaleRange range{0.001, 1000};
  Trials trials;
  double above = 3.03;
  for (const double scale : untried_scales_below(above, {}, range)) {
    EXPECT_LT(std::exchange(above, scale) / scale, 1.015);
    trials.all.push_back({.scale = scale});
  }
  EXPECT_LT(above, 3.03 * 0.91);
  EXPECT_LE(untried_scales_below(3, trials, range).size(), 1);
  EXPECT_TRUE(untried_scales_below(0, trials, range).empty());
}

TEST(ScaleSearch, StopsAtEitherEndOfItsRange) {
  const Trials never = search_curve([](double scale) { return dropping(scale, 0.5); });
  EXPECT_EQ(never.scale(), 0);
  EXPECT_LT(never.all.size(), 20);
  const Trials always = search_curve([](double scale) { return dropping(scale, 0); });
  EXPECT_GT(always.scale(), 0.98 * kWideRange.most);
  EXPECT_LT(always.all.size(), 20);
}

}  // namespace
}  // namespace heliostat
