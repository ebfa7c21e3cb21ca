// Which pairs a host names under a ration.
#include <gtest/gtest.h>

#include "agents/tor/demand_meter.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr Ration kNoLimit{.delay = 12ms};
constexpr Ration kFewCredits{.delay = 12ms, .interval = 50ms};

// One ToR's meter, whose counters are read in every period.
class RationedMeter : public testing::Test, private TorQueues {
 protected:
  static constexpr TorId kSender{0};
  static constexpr Rate kRate = gbps(95);

  // Returns the receiver of a new pair.
  TorId start(Duration length) {
    const TorId dst(1 + (started_++ % (site_.fabric.tors - 1)));
    changes_.push_back({kSender, dst, {}, kRate});
    ends_.emplace(now_ + length, dst);
    return dst;
  }
  void wait(Duration span) {
    for (const Time end = now_ + span; now_ < end;) {
      now_ += site_.fabric.data_plane.counter_period();
      for (; !ends_.empty() && ends_.begin()->first < now_; ends_.erase(ends_.begin()))
        changes_.push_back({kSender, ends_.begin()->second, kRate, {}});
      meter_.read(now_, std::exchange(changes_, {}));
      meter_.advance(now_);
    }
  }
  // Starts a pair every 5 ms, and returns how many were named at once.
  int churn(int pairs, Duration length) {
    int named = 0;
    for (int each = 0; each < pairs; ++each) {
      const TorId dst = start(length);
      wait(1ms);
      named += is_named(dst) ? 1 : 0;
      wait(4ms);
    }
    return named;
  }
  DemandRow row() { return meter_.row(now_, kSender, *this); }
  bool is_named(TorId dst) { return std::ranges::count(row().pairs, dst, &PairDemand::dst) > 0; }

  const Site site_{Fabric{.tors = 512}, Layout::for_one_machine(512)};
  DemandMeter meter_{site_, HostId(0)};

 private:
  [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return site_.fabric.buffer; }

  Time now_ = kStart;
  std::size_t started_ = 0;
  std::vector<RateChange> changes_;
  std::multimap<Time, TorId> ends_;
};

TEST_F(RationedMeter, WithoutARationEveryPairIsNamed) {
  EXPECT_EQ(churn(50, 8ms), 50);
  EXPECT_FALSE(row().partial);
}

TEST_F(RationedMeter, WherePairsLastNoneIsHeldBack) {
  meter_.follow(kFewCredits);
  EXPECT_EQ(churn(100, 100ms), 100);
}

TEST_F(RationedMeter, BriefPairsAreNamedAsTheCreditsAllow) {
  meter_.follow(kFewCredits);
  churn(40, 30ms);
  EXPECT_NEAR(churn(200, 30ms), 20, 2);
}

TEST_F(RationedMeter, PairsThatWouldEndBeforeTheDelayAreNeverNamed) {
  meter_.follow(kNoLimit);
  churn(20, 30ms);
  EXPECT_EQ(churn(20, 30ms), 20);
  meter_.follow(Ration{.delay = 35ms});
  EXPECT_EQ(churn(20, 30ms), 0);
}

TEST_F(RationedMeter, APairIsNamedOnceItHasOutlivedTheBriefOnes) {
  meter_.follow(kNoLimit);
  churn(20, 8ms);
  const TorId lasting = start(1s);
  wait(7ms);
  EXPECT_FALSE(is_named(lasting));
  meter_.changed().drain([](TorId) {});
  wait(3ms);
  EXPECT_TRUE(meter_.has_changed());
  EXPECT_TRUE(is_named(lasting));
}

TEST_F(RationedMeter, APairThatFollowsALastingOneIsNamedAtOnce) {
  meter_.follow(kNoLimit);
  start(100ms);
  churn(20, 8ms);
  EXPECT_EQ(churn(1, 1s), 1);
  EXPECT_EQ(churn(1, 1s), 0);
}

TEST_F(RationedMeter, WhatIsHeldBackCountsInTheRemainderUntilTheRationEnds) {
  meter_.follow(kNoLimit);
  churn(20, 8ms);
  const TorId held = start(1s);
  wait(1ms);
  EXPECT_TRUE(row().partial);
  EXPECT_GE(row().remainder, kRate);
  meter_.follow(std::nullopt);
  wait(1ms);
  EXPECT_TRUE(is_named(held));
  wait(100ms);
  EXPECT_FALSE(row().partial);
  EXPECT_EQ(row().remainder, Rate());
}

TEST_F(RationedMeter, APairThatGetsACircuitIsNamed) {
  meter_.follow(kNoLimit);
  churn(20, 8ms);
  const TorId held = start(1s);
  wait(1ms);
  ASSERT_FALSE(is_named(held));
  meter_.gained_circuit(kSender, held);
  EXPECT_TRUE(is_named(held));
}

}  // namespace
}  // namespace heliostat
