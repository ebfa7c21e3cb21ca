#include "agents/tor/drop_history.h"

#include <gmock/gmock.h>

#include <map>

#include "support/driver.h"

namespace heliostat {
namespace {

class DroppingDriver final : public TorDriver {
 public:
  void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
  Time circuit_up(Time at, const Circuit& /*circuit*/, GrantId /*grant*/) override { return at; }
  void circuit_down(Time /*at*/, const Circuit& /*circuit*/) override {}
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }
  Time advance(Time /*now*/, Outbox& /*out*/) override { return kNever; }
  [[nodiscard]] bool backlogged(TorId /*tor*/) const override { return false; }
  [[nodiscard]] Bytes free_buffer(TorId /*tor*/) const override { return {}; }
  [[nodiscard]] DropCounters drops(TorId tor) const override { return counters.at(tor.value); }

  std::array<DropCounters, 32> counters;
};

class DropHistoryTest : public testing::Test {
 protected:
  // ToRs 16 to 31.
  void drop_for(Duration span, const std::map<int, Bytes>& each_second) {
    for (const Time end = now_ + span; now_ < end;) {
      for (const auto& [tor, bytes] : each_second) driver_.counters.at(tor).all += bytes;
      history_.note(now_ += 1s, driver_);
    }
  }
  auto window_ending(Duration ago) { return history_.between(now_ - ago - kDropWindow, now_ - ago); }

  Time now_ = kStart;
  DroppingDriver driver_;
  DropHistory history_{kStart, TorId(16), 16};
};

TEST_F(DropHistoryTest, TellsEachWindowsOwnDropsLongAfter) {
  drop_for(20s, {{17, Bytes(100)}});
  driver_.counters[30].as_receiver += Bytes(3);
  drop_for(5s, {{30, Bytes(7)}});
  drop_for(1h, {});
  using testing::ElementsAre;
  EXPECT_THAT(window_ending(0s), testing::Optional(testing::IsEmpty()));
  EXPECT_THAT(window_ending(1h + 5s), testing::Optional(ElementsAre(RackDrops{TorId(17), Bytes(1000)})));
  EXPECT_THAT(window_ending(1h), testing::Optional(ElementsAre(RackDrops{TorId(17), Bytes(500)},
                                                               RackDrops{TorId(30), Bytes(35), Bytes(3)})));
  EXPECT_EQ(window_ending(2h), std::nullopt);
}

TEST_F(DropHistoryTest, WhatItHasForgottenIsUnknownAndNeverTooLittle) {
  std::map<int, Bytes> all;
  for (int tor = 16; tor < 32; ++tor) all[tor] = Bytes(1);
  const Duration kept = 1s * (DropHistory::kMostEntries / all.size());
  drop_for(kept + 100s, all);
  EXPECT_EQ(window_ending(kept), std::nullopt);
  EXPECT_NE(window_ending(kept - kDropWindow), std::nullopt);
  for (Duration ago = kept - 20s; ago < kept; ago += 1s) {
    for (const RackDrops& rack : window_ending(ago).value_or(std::vector<RackDrops>()))
      EXPECT_EQ(rack.bytes, Bytes(10));
  }
}

TEST_F(DropHistoryTest, MetricsNameOnlyTheWorstRacksOfTheLastMinute) {
  std::map<int, Bytes> all;
  for (int tor = 16; tor < 32; ++tor) all[tor] = Bytes(tor);
  drop_for(2min, all);
  std::vector<Metric> metrics;
  history_.measure(now_, metrics);
  ASSERT_EQ(metrics.size(), 1 + DropHistory::kMostRacksMeasured);
  EXPECT_EQ(metrics[0].value, 120 * 376);
  EXPECT_EQ(std::pair(metrics[1].label_value, metrics[1].value), std::pair(std::string("31"), 60.0 * 31));
  EXPECT_EQ(metrics.back().label_value, "24");

  drop_for(1min, {});
  metrics.clear();
  history_.measure(now_, metrics);
  EXPECT_EQ(metrics.size(), 1);
}

TEST(RetargetSteps, AddUpToTheWaitEvenIfTheMoveBeganBeforeTheNeed) {
  const MoveTimes move{.release_wait = 1ms, .dark = 10ms};
  EXPECT_THAT(split_retarget(15ms, move, 500us).items, testing::ElementsAre(3500us, 1ms, 10ms, 500us));
  EXPECT_THAT(split_retarget(4ms, move, 500us).items, testing::ElementsAre(0ms, 0ms, 3500us, 500us));
}

}  // namespace
}  // namespace heliostat
