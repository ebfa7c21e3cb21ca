#include "runtime/threaded_planner.h"

#include <gmock/gmock.h>

#include <future>
#include <semaphore>
#include <thread>

#include "runtime/planner_news.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr std::size_t kTors = 512;

// A planner whose stages are small, so that its thread runs ahead of the caller.
class ThreadedPlannerTest : public testing::Test {
 protected:
  static Fabric small_stages() {
    Fabric fabric;
    fabric.tors = kTors;
    fabric.planner.work_per_stage = 100;
    return fabric;
  }

  // Every ToR wants two circuits to the one `step` after it.
  void demand_ring(std::size_t step) {
    for (std::size_t src = 0; src < kTors; ++src) {
      const DemandRow row{TorId(src), Rate(), fabric_.buffer, {{TorId((src + step) % kTors), gbps(190)}}};
      planner_->set_demand(clock_now(), std::array{row.view()});
    }
  }

  // Calls plan() only when a leader would, so a wake that is lost makes the test hang.
  void plan_until(const auto& done) {
    while (true) {
      const Plan plan = planner_->plan(clock_now());
      for (const Change& change : plan.stage.changes) wiring_.apply(change);
      if (done()) return;
      if (plan.next == kNever) woken_.acquire();
    }
  }

  void give_claims() {
    ++claims_.version;
    claims_.at = clock_now();
    planner_->claim(std::make_shared<const Claims>(claims_));
  }
  void carry_out_claims() {
    give_claims();
    plan_until([&] { return planner_->progress().carried == Carried{.version = claims_.version}; });
  }

  [[nodiscard]] std::size_t ring_circuits(std::size_t step) const {
    return static_cast<std::size_t>(std::ranges::count_if(wiring_.circuits(), [&](const Circuit& circuit) {
      return circuit.dst == TorId((circuit.src.value + step) % kTors);
    }));
  }

  const Fabric fabric_ = small_stages();
  Wiring wiring_{fabric_};
  Claims claims_;
  std::counting_semaphore<> woken_{0};
  const PlannerMaker planners_ =
      planners_on_own_threads(fabric_, [this, caller = std::this_thread::get_id()] {
        EXPECT_NE(std::this_thread::get_id(), caller);
        woken_.release();
      });
  std::unique_ptr<Planner> planner_ = planners_(fabric_, wiring_, clock_now());
};

TEST_F(ThreadedPlannerTest, ReturnsEveryStageInOrderAsDemandMoves) {
  for (std::size_t step = 1; step <= 20; ++step) {
    demand_ring(step);
    plan_until([&] { return ring_circuits(step) == 2 * kTors; });
  }
  EXPECT_THAT(planner_->explain(clock_now(), TorId(0), TorId(20)).text,
              testing::HasSubstr("earns 2 circuits"));
}

// The fabric is large enough for a judge, which has a third thread.
TEST_F(ThreadedPlannerTest, ADrainIsJudgedWhileDemandMoves) {
  demand_ring(1);
  plan_until([&] { return ring_circuits(1) == 2 * kTors; });
  const SpineId drained = wiring_.circuits().front().spine;
  planner_->observe(seen::Lit{wiring_.circuits()});
  claims_.drains = {{{.spine = drained}}};
  give_claims();
  std::size_t step = 1;
  plan_until([&] {
    if (step < 8 && ring_circuits(step) >= 2 * kTors) demand_ring(++step);
    return ring_circuits(8) == 2 * kTors &&
           std::ranges::count(wiring_.circuits(), drained, &Circuit::spine) == 0;
  });
}

// Bug 780.
TEST(BusyThreadedPlanner, IsDroppedWithoutWaitingForItsThread) {
  std::promise<void> held_up;
  std::promise<void> dropped;
  std::once_flag first_wake;
  Fabric fabric;
  fabric.tors = kTors;
  const PlannerMaker planners = planners_on_own_threads(fabric, [&] {
    std::call_once(first_wake, [&] {
      held_up.set_value();
      EXPECT_EQ(dropped.get_future().wait_for(30s), std::future_status::ready);
    });
  });
  std::unique_ptr<Planner> planner = planners(fabric, Wiring(fabric), clock_now());
  held_up.get_future().wait();
  planner.reset();
  dropped.set_value();
}

// A planner whose thread stands still from the second time that it wakes the caller. The first is at its
// start.
class HeldThreadedPlanner : public testing::Test {
 protected:
  void TearDown() override { release(); }

  void release() {
    if (!std::exchange(released_, true)) ended_.set_value();
  }

  void await_hold() { ASSERT_EQ(held_.get_future().wait_for(30s), std::future_status::ready); }
  void add_row() {
    const DemandRow row{TorId(0), Rate(), fabric_.buffer, {{TorId(1), gbps(90)}}};
    planner_->set_demand(clock_now(), std::array{row.view()});
  }
  bool is_overloaded_a_dark_time_later() {
    return planner_->plan(clock_now() + fabric_.flight_time()).overloaded;
  }

  const Fabric fabric_;
  std::promise<void> held_;
  std::promise<void> ended_;
  bool released_ = false;
  int wakes_ = 0;
  const PlannerMaker planners_ = planners_on_own_threads(fabric_, [this] {
    if (++wakes_ != 2) return;
    held_.set_value();
    ended_.get_future().wait();
  });
  std::unique_ptr<Planner> planner_ = planners_(fabric_, Wiring(fabric_), clock_now());
};

// Bug 782.
TEST_F(HeldThreadedPlanner, IsOverloadedWhileALongTurnKeepsARowWaiting) {
  planner_->can_explain(clock_now(), TorId(0), TorId(1));  // It answers in the middle of a turn.
  await_hold();
  EXPECT_FALSE(is_overloaded_a_dark_time_later());
  add_row();
  EXPECT_TRUE(is_overloaded_a_dark_time_later());
}

// Bug 2814. The caller is the leader's loop, which would lose its term.
TEST_F(HeldThreadedPlanner, NeverKeepsItsCallerWaitingHoweverManyRowsCome) {
  planner_->can_explain(clock_now(), TorId(0), TorId(1));
  await_hold();
  const std::future<void> loop = std::async(std::launch::async, [&] {
    const DemandRow early{TorId(5), Rate(), fabric_.buffer, {{TorId(6), gbps(80)}}};
    planner_->set_demand(clock_now(), std::array{early.view()});
    for (int rows = 0; rows < 200'000; ++rows) add_row();
    planner_->plan(clock_now());
  });
  EXPECT_EQ(loop.wait_for(20s), std::future_status::ready);
  release();
  loop.wait();
  EXPECT_THAT(planner_->explain(clock_now(), TorId(5), TorId(6)).text, testing::HasSubstr("80.0 Gb/s"));
}

TEST_F(HeldThreadedPlanner, IsNotOverloadedWhileItOnlyWaitsForACore) {
  planner_->plan(clock_now());
  await_hold();
  add_row();
  EXPECT_FALSE(is_overloaded_a_dark_time_later());
  EXPECT_FALSE(is_overloaded_a_dark_time_later());  // By now it has been asked to plan.
}

TEST_F(ThreadedPlannerTest, ATargetIsLeftUntilTheStageThatCarriesItHasBeenReturned) {
  const SpineId spine(fabric_.spine_count() - 1);
  for (std::size_t step = 1; step <= 20; ++step) {
    demand_ring(step);
    std::vector<StepClaim> target;
    target.reserve(kTors);
    for (std::size_t src = 0; src < kTors; ++src)
      target.push_back({{spine, TorId(src), TorId((src + 100 + step) % kTors)}, (step * kTors) + src});
    claims_.steps = {std::make_shared<const std::vector<StepClaim>>(target)};
    carry_out_claims();
    ASSERT_EQ(ring_circuits(100 + step), kTors);
  }
}

TEST_F(ThreadedPlannerTest, NoStageFollowsOnceTheMovesBeforeAPauseHaveBeenReturned) {
  for (std::size_t step = 1; step <= 20; ++step) {
    demand_ring(step);
    claims_.paused = false;
    give_claims();
    plan_until([&] { return ring_circuits(step) > 0; });
    claims_.paused = true;
    carry_out_claims();
    const std::vector<Circuit> at_pause = wiring_.circuits();
    demand_ring(step + 100);
    claims_.locks = std::make_shared<const Locks>(Locks{{at_pause.front()}});
    carry_out_claims();
    ASSERT_EQ(wiring_.circuits(), at_pause);
  }
}

TEST_F(ThreadedPlannerTest, AConditionTakesEffectWithoutOtherNews) {
  planner_->observe(seen::Stale{TorId(0), true});
  demand_ring(1);
  plan_until([&] { return ring_circuits(1) == 2 * (kTors - 2); });
  planner_->observe(seen::Stale{TorId(0), false});
  plan_until([&] { return ring_circuits(1) == 2 * kTors; });
}

TEST_F(ThreadedPlannerTest, TheNextOneInheritsTheWiringAndPlansNothingUntilItIsAsked) {
  demand_ring(1);
  plan_until([&] { return ring_circuits(1) == 2 * kTors; });
  planner_ = planners_(fabric_, wiring_, clock_now());
  for (std::size_t rows = 0; rows < 1000; rows += kTors) demand_ring(2);
  while (!planner_->can_explain(clock_now(), TorId(0), TorId(2))) woken_.acquire();
  demand_ring(1);
  const StepClaim step{{SpineId(fabric_.spine_count() - 1), TorId(0), TorId(5)}, 1};
  claims_.steps = {std::make_shared<const std::vector<StepClaim>>(1, step)};
  carry_out_claims();
  EXPECT_EQ(ring_circuits(2), 0);
  EXPECT_EQ(ring_circuits(1), 2 * kTors);
}

TEST_F(ThreadedPlannerTest, AQueuedRowDoesNotOutliveItsTorsDeath) {
  const DemandRow row{TorId(0), Rate(), fabric_.buffer, {{TorId(1), gbps(190)}}};
  planner_->set_demand(clock_now(), std::array{row.view()});
  planner_->observe(seen::Gone{clock_now(), TorId(0)});
  planner_->observe(seen::Stale{TorId(0), false});
  EXPECT_THAT(planner_->explain(clock_now(), TorId(0), TorId(1)).text,
              testing::HasSubstr("reports 0.0 Gb/s"));
}

TEST_F(ThreadedPlannerTest, ItsOwnThreadAnswersAQuestionFromTheRowsBeforeIt) {
  for (std::size_t step = 1; step <= 20; ++step) {
    demand_ring(step);
    EXPECT_FALSE(planner_->can_explain(clock_now(), TorId(0), TorId(step)));
    plan_until([&] { return planner_->can_explain(clock_now(), TorId(0), TorId(step)); });
    demand_ring(step + 1);
    EXPECT_THAT(planner_->explain(clock_now(), TorId(0), TorId(step)).text, testing::HasSubstr("190.0 Gb/s"));
  }
}

TEST_F(ThreadedPlannerTest, AnInterruptionSeesTheRowsBeforeIt) {
  demand_ring(3);
  EXPECT_THAT(planner_->explain(clock_now(), TorId(kTors - 1), TorId(2)).text,
              testing::HasSubstr("190.0 Gb/s"));
}

// A planner in virtual time, whose turn takes half a millisecond, and 0.6 microseconds for each row.
class RowSlicesTest : public testing::Test {
 protected:
  // Returns the rows that it took.
  std::size_t take_turn(std::size_t arriving_a_ms) {
    const std::size_t taken = std::min(waiting_, slices_.most_rows(now_, waiting_));
    const Duration turn = 500us + (600ns * static_cast<std::int64_t>(taken));
    now_ += turn;
    waiting_ += (arriving_a_ms * static_cast<std::size_t>(turn / 1us) / 1000) - taken;
    return taken;
  }

  RowSlices slices_{Fabric()};
  Time now_;
  std::size_t waiting_ = 0;
};

TEST_F(RowSlicesTest, EachBurstGoesInSlices) {
  for (int burst = 0; burst < 3; ++burst, now_ += 100ms) {
    for (waiting_ = 4 * RowSlices::kRows; waiting_ > 0;) EXPECT_EQ(take_turn(0), RowSlices::kRows);
  }
}

// In slices, it could take only 920 rows a millisecond.
TEST_F(RowSlicesTest, NoQueueStandsWhileLargerTurnsWouldKeepUp) {
  constexpr std::size_t kRowsAMs = 1100;
  while (now_ < Time(1s)) {
    take_turn(kRowsAMs);
    ASSERT_LT(waiting_, 4 * kRowsAMs);
  }
}

TEST(PlannerNews, KeepsEachTorsLastRowInItsPlace) {
  Fabric fabric;
  fabric.tors = 32;
  const std::unique_ptr<Planner> planner = make_planner(fabric, Wiring(fabric), Time());
  PlannerNews news;
  std::vector<std::string> seen;
  for (const auto& [src, rate] : {std::pair(0, 110), {1, 120}, {0, 130}, {1, 140}, {1, 150}}) {
    const DemandRow row{TorId(src), Rate(), fabric.buffer, {{TorId(31), gbps(rate)}}};
    news.add(Time(), std::array{row.view()});
    news.add([&](Planner& given) { seen.push_back(given.explain(Time(), TorId(0), TorId(31)).text); });
  }
  news.drop_outdated_rows(fabric.tors);
  EXPECT_EQ(news.rows(), 2);
  news.move_into(*planner);
  ASSERT_EQ(seen.size(), 5);
  EXPECT_THAT(seen[1], testing::Not(testing::ContainsRegex("1[13]0.0 Gb/s")));
  EXPECT_THAT(seen[2], testing::HasSubstr("130.0 Gb/s"));
  EXPECT_THAT(planner->explain(Time(), TorId(1), TorId(31)).text, testing::HasSubstr("150.0 Gb/s"));
}

TEST(PlannerNews, KeepsItsOrderWhenItIsTakenInParts) {
  Fabric fabric;
  fabric.tors = 32;
  const std::unique_ptr<Planner> planner = make_planner(fabric, Wiring(fabric), Time());
  const auto rows_known = [&] {
    std::int64_t known = 0;
    for (const TorId src : id_range<TorId>(0, 16))
      known += planner->explain(Time(), src, TorId(31)).text.contains("earns 2 circuits") ? 1 : 0;
    return known;
  };
  PlannerNews news;
  std::vector<std::int64_t> known_to_inputs;
  for (const TorId src : id_range<TorId>(0, 16)) {
    const DemandRow row{src, Rate(), fabric.buffer, {{TorId(31), gbps(190)}}};
    news.add(Time(), std::array{row.view()});
    if (src.value % 6 == 3) news.add([&](Planner&) { known_to_inputs.push_back(rows_known()); });
  }
  news.move_into(*planner, 6);
  EXPECT_EQ(rows_known(), 6);
  EXPECT_THAT(known_to_inputs, testing::ElementsAre(4));
  news.move_into(*planner, 8);
  EXPECT_THAT(known_to_inputs, testing::ElementsAre(4, 10, 16));
  EXPECT_EQ(news.size(), 0U);
}

}  // namespace
}  // namespace heliostat
