#include "control/controller/live/rollout.h"

#include <gmock/gmock.h>

#include "support/driver.h"

namespace heliostat {
namespace {

// Has some stages ready at once, as a planner on another thread may.
class PlannedAhead final : public Planner {
 public:
  explicit PlannedAhead(int stages) : stages_(stages) {}

  Plan plan(Time now) override {
    if (returned_ == stages_) return {.began = now};
    Plan plan{.stage = {{{SpineId(2), TorId(returned_), kNoTor}}}, .began = kStart};
    plan.more_ready = ++returned_ < stages_;
    if (plan.more_ready) plan.next = now;
    return plan;
  }

  void set_demand(Time /*now*/, std::span<const RowView> /*rows*/) override {}
  void observe(Observation observation) override {
    if (const auto* lit = std::get_if<seen::Lit>(&observation))
      told_lit.insert(lit->circuits.begin(), lit->circuits.end());
  }
  void claim(SharedClaims claims) override {
    EXPECT_TRUE(claims->steps.empty() || claims->paused) << "a step reached the planner ahead of its pause";
    version_ = claims->version - behind;
  }
  [[nodiscard]] Progress progress() const override {
    return {{returned_ < stages_ ? 0 : version_, left, steps_left},
            std::make_shared<std::vector<HeldChange>>()};
  }
  [[nodiscard]] Explanation explain(Time /*now*/, TorId /*src*/, TorId /*dst*/) override { return {}; }

  std::set<Circuit> told_lit;
  std::size_t left = 0;
  std::size_t steps_left = 0;
  std::uint64_t behind = 0;  // By so many tables, as a busy thread may be.

 private:
  int stages_;
  int returned_ = 0;
  std::uint64_t version_ = 0;
};

class RolloutTest : public testing::Test, public Proposer {
 protected:
  void propose(const Entry& entry) override {
    if (const auto* stage = std::get_if<StageEntry>(&entry)) proposed_.push_back(*stage);
    reached_ |= std::holds_alternative<TargetReachedEntry>(entry);
  }

  Site site_{tiny_fabric(), kTinyLayout};
  CommittedState state_{site_.fabric};
  DemandTable demand_{site_};
  SwitchLinks links_{site_, kStart, Token(1), state_, *this};
  int planners_made_ = 0;
  PlannerMaker planners_ = [this](const Fabric&, const Wiring&, Time) {
    ++planners_made_;
    return std::make_unique<PlannedAhead>(3);
  };
  Rollout rollout_{site_, kStart, state_, demand_, links_, *this, planners_};
  std::vector<StageEntry> proposed_;
  bool reached_ = false;
};

TEST_F(RolloutTest, ProposesEveryReadyStageInOneTurnEachAtItsOwnTime) {
  const Time now = links_.survey_deadline();
  rollout_.advance(now);
  ASSERT_THAT(proposed_, testing::SizeIs(3));
  for (int stage = 0; stage < 3; ++stage) {
    EXPECT_EQ(proposed_[stage].stage.changes.front().src, TorId(stage));
    EXPECT_EQ(proposed_[stage].proposed_at, now + stage * 1us);
  }
}

TEST_F(RolloutTest, KeepsItsPlannerThroughAPauseAndAPinAndWaitsForItsEarlierStages) {
  const Time now = links_.survey_deadline();
  rollout_.advance(now);
  const Circuit pin{SpineId(2), TorId(0), TorId(1)};
  for (const Entry& entry : {Entry(SettingEntry{RequestId(1), SetPaused{true}}),
                             Entry(SettingEntry{RequestId(2), SetPins{.pin = {pin}}})}) {
    ASSERT_TRUE(state_.apply(Token(1), entry));
    rollout_.committed(now, entry);
  }
  rollout_.advance(now + 1ms);
  for (const StageEntry& stage : proposed_) {
    EXPECT_TRUE(rollout_.winding_down());
    rollout_.committed(now + 1ms, stage);
  }
  EXPECT_FALSE(rollout_.winding_down());
  rollout_.advance(now + 2ms);
  EXPECT_EQ(planners_made_, 1);
}

TEST_F(RolloutTest, AScheduleThatPausesPlanningWaitsForEarlierStagesAsAPauseDoes) {
  const Time now = links_.survey_deadline();
  rollout_.advance(now);
  const Entry entry = ScheduleEntry{
      RequestId(1), now, true, {.steps = {{.stage = {{{SpineId(2), TorId(0), TorId(1)}}}}}}, now};
  ASSERT_TRUE(state_.apply(Token(1), entry));
  rollout_.committed(now, entry);
  rollout_.advance(now + 1ms);
  EXPECT_TRUE(rollout_.winding_down());
}

TEST_F(RolloutTest, BesideAWaitingPinTheTargetIsOpenWhileThePlannerHasMoreLeftThanThePin) {
  const Change there_already{SpineId(2), TorId(4), TorId(5)};
  for (const Entry& entry :
       {Entry(SettingEntry{RequestId(1), SetPaused{true}}),
        Entry(SettingEntry{RequestId(2), SetPins{.pin = {{SpineId(3), TorId(0), TorId(1)}}}}),
        Entry(StageEntry{.stage = {{there_already}}}), Entry(TargetEntry{.changes = {there_already}})})
    ASSERT_TRUE(state_.apply(Token(1), entry));
  PlannedAhead* planner = nullptr;
  planners_ = [&](const Fabric&, const Wiring&, Time) {
    auto made = std::make_unique<PlannedAhead>(0);
    made->left = 2;
    made->steps_left = 1;
    planner = made.get();
    return made;
  };
  const Time now = links_.survey_deadline();
  rollout_.advance(now);
  EXPECT_FALSE(reached_);
  planner->left = 1;
  planner->steps_left = 0;
  rollout_.advance(now + 1s);
  EXPECT_TRUE(reached_);
}

// Bug 4481.
TEST_F(RolloutTest, TheTargetIsReachedThoughThePlannerNeverCatchesUpWithOtherEntries) {
  ASSERT_TRUE(state_.apply(Token(1), SettingEntry{RequestId(1), SetPaused{true}}));
  ASSERT_TRUE(state_.apply(Token(1), TargetEntry{.changes = {{SpineId(2), TorId(4), TorId(5)}}}));
  planners_ = [&](const Fabric&, const Wiring&, Time) {
    auto made = std::make_unique<PlannedAhead>(0);
    made->behind = 1;
    return made;
  };
  const Time now = links_.survey_deadline();
  rollout_.advance(now);
  EXPECT_FALSE(reached_) << "it has yet to read the step";
  const Entry renewal = ReservationEntry{};
  ASSERT_TRUE(state_.apply(Token(1), renewal));
  rollout_.committed(now, renewal);
  rollout_.advance(now + 1ms);
  EXPECT_TRUE(reached_);
}

TEST_F(RolloutTest, AfterALostStatusThePlannerHearsOnlyOfCircuitsThatAreLit) {
  constexpr SpineId kSpine{2};
  const auto commit = [&](int src, int dst) {
    const Stage stage{{{kSpine, TorId(src), TorId(dst)}}};
    ASSERT_TRUE(state_.apply(Token(1), StageEntry{.stage = stage}));
    Outbox out;
    links_.committed(stage, out);
  };
  commit(0, 5);
  commit(1, 6);
  const EpochStamp applied = state_.spine(kSpine).last;
  commit(2, 7);
  PlannedAhead planner(0);
  links_.feed(kStart, &planner);
  links_.take(kStart, kSpine, {.sequence = 1});
  links_.take(kStart, kSpine, {.sequence = 3, .applied = applied, .dark = {TorId(1)}});
  EXPECT_THAT(planner.told_lit, testing::ElementsAre(Circuit{kSpine, TorId(0), TorId(5)}));
}

// The planner offers to disconnect ToRs 0, 1 and 2.
TEST_F(RolloutTest, BesideAStagedScheduleItRemovesOnlyDrainedCircuitsThatNoStepHasReplaced) {
  const Time now = links_.survey_deadline();
  const auto change = [](int src, int dst) { return Change{SpineId(2), TorId(src), TorId(dst)}; };
  const Schedule schedule{true, {{0s, {{change(0, 3)}}}, {500ms, {{change(0, 4)}}}}};
  ASSERT_TRUE(state_.apply(Token(1), StageEntry{.stage = {{change(0, 5), change(1, 6), change(2, 7)}}}));
  for (const Entry& entry : {Entry(DrainEntry{RequestId(1), {{.tor = TorId(5)}, true}}),
                             Entry(DrainEntry{RequestId(2), {{.tor = TorId(6)}, true}}),
                             Entry(ScheduleEntry{RequestId(3), now, true, schedule, now})}) {
    ASSERT_TRUE(state_.apply(Token(1), entry));
    rollout_.committed(now, entry);
  }
  rollout_.advance(now);
  ASSERT_THAT(proposed_, testing::SizeIs(2));
  EXPECT_THAT(proposed_[0].stage.changes, testing::ElementsAre(change(0, 3)));
  EXPECT_THAT(proposed_[1].stage.changes, testing::ElementsAre(change(1, kNoTor.value)));
}

}  // namespace
}  // namespace heliostat
