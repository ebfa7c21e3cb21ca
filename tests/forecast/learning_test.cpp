#include "base/random.h"
#include "forecast/rig.h"

namespace heliostat {
namespace {

using testing::IsEmpty;

// Phase `n` sends 80 ms to two receivers of its own, one link and two.
void send_phase(ForecastRig& rig, Duration start, int n, Duration length = 80ms) {
  rig.send(start, length, 2 * n + 1, 1);
  rig.send(start, length, 2 * n + 2, 2);
}
Expected phase(int n) { return {{2 * n + 1, 1}, {2 * n + 2, 2}}; }

// One phase each 100 ms. Returns when the next round would begin.
Duration send_rounds(ForecastRig& rig, Duration start, int rounds,
                     const std::vector<int>& phases = {0, 1, 2}) {
  for (int round = 0; round < rounds; ++round) {
    for (const int n : phases) send_phase(rig, std::exchange(start, start + 100ms), n);
  }
  return start;
}

class EitherLearner : public testing::TestWithParam<Learning> {
 protected:
  ForecastRig rig_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Learning, EitherLearner,
                         testing::Values(Learning::kSequence, Learning::kPeriod, Learning::kBoth));

TEST_P(EitherLearner, ExpectsEachPhaseBeforeItBeginsAndNoLongerOnceItHas) {
  send_rounds(rig_, 0ms, 7);
  for (int n = 0; n < 3; ++n) {
    EXPECT_EQ(rig_.expected_at(1800ms + n * 100ms - 25ms), phase(n));
    EXPECT_THAT(rig_.expected_at(1800ms + n * 100ms + 10ms), IsEmpty());
  }
  const GuessScore score = rig_.forecaster.totals().sources.at(0);
  EXPECT_EQ(score.source, GetParam() == Learning::kPeriod ? "period" : "sequence");
  EXPECT_GE(score.acted_right, 9);
  EXPECT_EQ(score.wrong, 0);
}

TEST_P(EitherLearner, LearnsOnlyWhileThePolicyIsAdaptive) {
  send_rounds(rig_, 0ms, 21);
  rig_.run_to(1800ms);
  rig_.forecaster.set_policy(Policy::kGreedy);
  EXPECT_THAT(rig_.expected_at(3600ms - 25ms), IsEmpty());
  rig_.forecaster.set_policy(Policy::kAdaptive);
  EXPECT_EQ(rig_.expected_at(5400ms - 25ms), phase(0));
}

TEST_P(EitherLearner, FollowsAPeriodThatDrifts) {
  Duration start = 0ms;
  for (int i = 0; i < 90; ++i, start += 100ms + i * 500us) {
    send_phase(rig_, start, i % 3);
    if (i < 20) continue;
    EXPECT_EQ(rig_.expected_at(start - 25ms), phase(i % 3)) << i;
  }
}

TEST_P(EitherLearner, AsksForNothingOnTrafficThatDoesNotRecur) {
  Random random(1);
  for (int i = 0; i < 2000; ++i)
    rig_.send(random.between(0s, 60s), random.between(50ms, 400ms), static_cast<int>(random.between(1, 100)));
  rig_.run_to(70s);
  EXPECT_EQ(rig_.asked, 0);
}

TEST_P(EitherLearner, TakesNoCreditForPairsThatRecurByChance) {
  Random random(1);
  for (int i = 0; i < 6000; ++i)
    rig_.send(random.between(0s, 60s), random.between(20ms, 100ms), static_cast<int>(random.between(1, 24)));
  rig_.run_to(70s);
  EXPECT_LT(rig_.asked, 60);
}

TEST_P(EitherLearner, FallsSilentWhenAJobEndsAndLearnsTheNext) {
  const Duration end = send_rounds(rig_, 0ms, 8);
  EXPECT_THAT(rig_.expected_at(end + 1s), IsEmpty());
  EXPECT_TRUE(rig_.asleep());
  const Duration next = send_rounds(rig_, end + 1s, 8, {5, 6, 7, 8});
  EXPECT_EQ(rig_.expected_at(next - 25ms), phase(5));
}

TEST_P(EitherLearner, StillPredictsLongAfterItsMemoryHasFilled) {
  EXPECT_EQ(rig_.expected_at(send_rounds(rig_, 0ms, 500) - 25ms), phase(0));
}

TEST_P(EitherLearner, RemembersNothingAcrossALongSilence) {
  const Duration start = send_rounds(rig_, 0ms, 8) + kForecastMemoryOfJob;
  send_phase(rig_, start, 0);
  EXPECT_THAT(rig_.expected_at(start + 75ms), IsEmpty());
}

TEST_P(EitherLearner, LearnsAJobThatRepeatsOnlyOnceAMinute) {
  for (const Duration period : {6s, 10s, 60s}) {
    ForecastRig rig(GetParam());
    for (int round = 0; round < 8; ++round)
      rig.send(round * period + (round % 2) * period / 200, 100ms, 7, 4);
    EXPECT_EQ(rig.expected_at(6 * period - 15ms), Expected({{7, 4}})) << period / 1s;
  }
}

TEST(Period, LearnsASlowJobAmongBurstsThatDoNotRecur) {
  for (const int period_ms : {6'000, 60'000}) {
    ForecastRig rig(Learning::kPeriod);
    Random random(1);
    const Duration period = period_ms * 1ms;
    for (int round = 0; round < 8; ++round) {
      rig.send(round * period, 500ms, 7, 4);
      rig.send(round * period + random.between(1000, period_ms - 2000) * 1ms, 40ms, 7);
      for (int stray = 0; stray < 400; ++stray)
        rig.send(round * period + random.between(0, period_ms) * 1ms, 40ms,
                 static_cast<int>(random.between(8, 511)));
    }
    for (int round = 5; round < 8; ++round)
      EXPECT_THAT(rig.expected_at(round * period - 15ms), testing::Contains(testing::Pair(7, 4)))
          << period_ms;
  }
}

TEST(Sequence, WaitsForAPhaseThatRunsLate) {
  ForecastRig rig;
  const Duration start = send_rounds(rig, 0ms, 6);
  send_phase(rig, start, 0, 300ms);
  EXPECT_EQ(rig.expected_at(start + 315ms), phase(1));
}

TEST(Sequence, PicksUpAfterARestartAtTheSecondPhase) {
  ForecastRig rig;
  const Duration start = send_rounds(rig, 0ms, 6) + 777ms;
  send_phase(rig, start, 1);
  EXPECT_EQ(rig.expected_at(start + 75ms), phase(2));
}

TEST(Sequence, TellsTwoUsesOfAPhaseApartByWhatCameBefore) {
  ForecastRig rig;
  send_rounds(rig, 0ms, 7, {0, 1, 0, 2});
  EXPECT_EQ(rig.expected_at(2475ms), phase(1));
  EXPECT_EQ(rig.expected_at(2675ms), phase(2));
}

TEST(Sequence, NeitherRepeatsOneOffTrafficNorIsThrownByIt) {
  ForecastRig rig;
  send_rounds(rig, 0ms, 10);
  for (int round = 0; round < 10; ++round) send_phase(rig, round * 300ms + 40ms, 10 + round);
  EXPECT_EQ(rig.expected_at(2720ms), Expected());
  EXPECT_EQ(rig.expected_at(2775ms), phase(1));
  // Only in the second round can it not yet tell which traffic recurs.
  EXPECT_LE(rig.forecaster.totals().sources.at(0).acted_wrong, 3);
}

TEST(Sequence, AJobThatEndsCostsOnePhase) {
  ForecastRig rig;
  rig.run_to(send_rounds(rig, 0ms, 8) + 2s);
  EXPECT_EQ(rig.forecaster.totals().sources.at(0).acted_wrong, 3);
}

TEST(Sequence, LearnsASinglePairThatComesEveryFewSeconds) {
  ForecastRig rig;
  for (int round = 0; round < 10; ++round) rig.send(round * 3s, 100ms, 7);
  EXPECT_EQ(rig.expected_at(27s - 25ms), Expected({{7, 1}}));
}

TEST(BothLearners, ForeseeJobsThatShareAToRAtTheirOwnPaces) {
  ForecastRig rig(Learning::kBoth);
  const std::array<Duration, 3> periods = {310ms, 470ms, 730ms};
  for (int job = 0; job < 3; ++job) {
    for (int round = 0; round < 40; ++round) rig.send(round * periods.at(job), 80ms, job + 1);
  }
  for (int round = 8; round < 16; ++round)
    EXPECT_TRUE(rig.expected_at(round * 730ms - 25ms).contains(3)) << round;
}

TEST(NoLearner, ExpectsNothing) {
  ForecastRig rig(Learning::kNone);
  rig.run_to(send_rounds(rig, 0ms, 8));
  EXPECT_EQ(rig.asked, 0);
  EXPECT_THAT(rig.forecaster.totals().sources, IsEmpty());
}

}  // namespace
}  // namespace heliostat
