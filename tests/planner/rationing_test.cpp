// When a leader rations its hosts, and by how much.
#include "control/planner/policy/rationing.h"

#include <gtest/gtest.h>

#include "planner/support/rig.h"

namespace heliostat::planning {
namespace {

class RationingTest : public testing::Test {
 protected:
  // One plan a millisecond, whose rows have waited for `wait`, and whose moves take `move`.
  void run(Duration span, Duration wait, Duration move = 11ms, std::int64_t changes = 100) {
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      for (int spine = 0; spine < 16; ++spine) moves_.note_lit(now_ - move);
      moves_.advance(now_);
      rationing_.note_plan(now_, changes, now_ - wait, false);
    }
  }
  [[nodiscard]] Duration interval() const { return rationing_.ration().value_or(Ration()).interval; }

  const Fabric fabric_ = fabric_of(1000, 16);
  MoveTimes moves_{fabric_.flight_time()};
  Rationing rationing_{fabric_, moves_};
  Time now_ = Rig::kStart;
};

TEST_F(RationingTest, BurstsBringNone) {
  for (int burst = 0; burst < 10; ++burst) {
    run(30ms, 20ms);
    run(20ms, 1ms);
    EXPECT_FALSE(rationing_.ration());
  }
}

TEST_F(RationingTest, CreditsStartAtWhatWasServedAndFollowTheWait) {
  run(60ms, 7ms);
  const Duration first = interval();
  EXPECT_NEAR(in_ms(first), 10, 1);
  run(100ms, 20ms);
  const Duration cut = interval();
  EXPECT_GT(cut, first * 3 / 2);
  run(100ms, 1ms);
  EXPECT_LT(interval(), cut / 2);
  run(30s, 1ms);
  EXPECT_FALSE(rationing_.ration());
}

TEST_F(RationingTest, SwitchesThatFallBehindUnderLoadLimitTheCredits) {
  run(50ms, 0ms);
  run(100ms, 0ms, 25ms);
  EXPECT_GT(interval(), 0s);
}

TEST_F(RationingTest, SoDoRowsThatQueueBeforeThePlanner) {
  run(50ms, 0ms);
  rationing_.set_row_age(10ms);
  run(100ms, 0ms);
  EXPECT_GT(interval(), 0s);
}

TEST_F(RationingTest, SlowMovesUnderALightLoadOnlyTellTheDelay) {
  run(100ms, 0ms, 25ms, 1);
  EXPECT_EQ(rationing_.ration(), Ration{.delay = 25ms});
  run(100ms, 0ms, 25ms);
  EXPECT_EQ(interval(), 0s);
}

TEST_F(RationingTest, ANewLeaderGoesOnWithOneThatItsFirstRowsShow) {
  rationing_.note_rows(now_, std::array{RowView{.partial = true}});
  run(1ms, 0ms);
  EXPECT_GT(interval(), 0s);
}

TEST_F(RationingTest, ItIsLiftedWhileAChangeWaits) {
  run(60ms, 7ms);
  rationing_.withhold(true);
  run(1s, 20ms);
  EXPECT_FALSE(rationing_.ration());
  rationing_.withhold(false);
  run(13ms, 7ms);
  EXPECT_NEAR(in_ms(interval()), 10, 1);
}

}  // namespace
}  // namespace heliostat::planning
