// A planner whose judge takes its turns only when the test lets it.
#include <gmock/gmock.h>

#include "planner/support/rig.h"

namespace heliostat {
namespace {

class SlowJudge : public testing::Test {
 protected:
  // The other spines carry 100 Gb/s or so for a pair, so 20 fit anywhere, and 190 need a circuit.
  static Fabric small_fabric() {
    Fabric fabric = without_fillers(fabric_of(8, 1));
    fabric.statics.spines = 0;
    fabric.rotors.spines = 2;
    return fabric;
  }

  SlowJudge() {
    rig_.demand(0, 1, gbps(20));
    rig_.run(50ms);
  }

  void take_turn() {
    for (auto& job : std::exchange(jobs_, {})) job();
  }
  void run_with_judge(Duration span) {
    for (const Time end = rig_.now() + span; rig_.now() < end; rig_.run(1ms)) take_turn();
  }
  // The first turn only builds the judge. Afterwards the second is out, and has been given all so far.
  void start_judge() {
    rig_.run(5ms);
    take_turn();
    rig_.run(5ms);
    ASSERT_THAT(jobs_, testing::SizeIs(1));
  }

  std::vector<std::move_only_function<void()>> jobs_;
  Rig rig_{small_fabric(), {{0, 0, 1}}, {.from_tors = 0, .run_elsewhere = [this](auto job) {
                                           jobs_.push_back(std::move(job));
                                         }}};
};

// Bug 4801.
TEST_F(SlowJudge, HoldsUpNoNeed) {
  rig_.drain({{{rig_.spine(0), TorId(0)}}});
  start_judge();
  rig_.demand(2, 3, gbps(190));
  rig_.run(1ms);
  EXPECT_TRUE(rig_.has({0, 2, 3}));
  rig_.run(1s);
  EXPECT_TRUE(rig_.has({0, 0, 1}));
  run_with_judge(100ms);
  EXPECT_FALSE(rig_.has({0, 0, 1}));
}

TEST_F(SlowJudge, IsNotAskedAboutFreePorts) {
  rig_.pin({{0, 4, 5}});
  rig_.run(1ms);
  EXPECT_TRUE(rig_.has({0, 4, 5}));
  EXPECT_THAT(jobs_, testing::IsEmpty());
}

TEST_F(SlowJudge, ItsPermitDoesNotCoverACircuitThatWasBuiltMeanwhile) {
  rig_.pin({{0, 0, 3}});
  start_judge();
  rig_.demand(2, 3, gbps(190));
  rig_.run(50ms);
  ASSERT_TRUE(rig_.has({0, 2, 3}));
  run_with_judge(1s);
  EXPECT_TRUE(rig_.has({0, 2, 3}));
  EXPECT_THAT(*rig_.planner().progress().held,
              testing::ElementsAre(testing::Field(&HeldChange::wait, Wait::kNoRoom)));
}

TEST_F(SlowJudge, ItsPermitIsVoidAfterAFault) {
  for (const bool fails : {true, false}) {
    rig_.pin({{0, 0, 3}});
    if (fails) start_judge();
    rig_.planner().observe(seen::Faults{fails ? rig_.dead_spines({0, 1}) : LinkFaults()});
    run_with_judge(3s);
    EXPECT_EQ(rig_.has({0, 0, 1}), fails);
  }
}

// Bug 4921. The pair's new circuit breaks after any number of turns, and the drained one is all that it has.
TEST(SlowJudgeOfADrain, DoesNotCountOnACircuitThatHasBrokenSince) {
  Fabric fabric = without_fillers(fabric_of(8, 2));
  fabric.statics.spines = 0;
  fabric.rotors.spines = 2;
  for (const bool port_fails : {true, false}) {
    for (int turns = 0;; ++turns) {
      ASSERT_LT(turns, 500) << "The drain never ends.";
      std::vector<std::move_only_function<void()>> jobs;
      Rig rig(fabric, {{0, 0, 1}},
              {.from_tors = 0, .run_elsewhere = [&](auto job) { jobs.push_back(std::move(job)); }});
      const auto run = [&](int times) {
        for (; times > 0; --times, rig.run(1ms)) {
          for (auto& job : std::exchange(jobs, {})) job();
        }
      };
      rig.demand(0, 1, gbps(190));
      rig.run(50ms);
      rig.drain({{{rig.spine(0), TorId(0)}}});
      run(turns);
      if (!rig.has({0, 0, 1})) break;
      rig.planner().observe(port_fails ? Observation(seen::FailedPort{rig.spine(1), {TorId(0)}, true})
                                       : Observation(seen::Unreached{rig.spine(1), {TorId(0)}}));
      run(200);
      EXPECT_TRUE(rig.has({0, 0, 1})) << "After " << turns << " turns, with port_fails = " << port_fails;
    }
  }
}

TEST_F(SlowJudge, ItsPermitIsOfNoUseOnceTheRequestIsUndone) {
  rig_.pin({{0, 0, 3}});
  start_judge();
  rig_.pin({});
  run_with_judge(100ms);
  EXPECT_TRUE(rig_.has({0, 0, 1}));
}

// A step is carried out once, so the judge must not go on waiting for one whose port has moved on.
TEST_F(SlowJudge, HearsOfAStepThatThePolicyHasUndoneSince) {
  rig_.demand(0, 1, gbps(190));
  rig_.pin({{0, 0, 2}});
  start_judge();
  rig_.target({{0, 4, 5}});
  rig_.run(50ms);
  ASSERT_TRUE(rig_.has({0, 4, 5}));
  rig_.demand(4, 6, gbps(190));
  rig_.run(50ms);
  ASSERT_TRUE(rig_.has({0, 4, 6}));
  run_with_judge(100ms);
  EXPECT_THAT(
      *rig_.planner().progress().held,
      testing::ElementsAre(testing::Field(&HeldChange::change, Change{rig_.spine(0), TorId(0), TorId(2)})));
}

TEST_F(SlowJudge, WhatItFoundOfARestartLapsesAtOnceWithAFault) {
  const Time asked_at = rig_.now();
  rig_.restart(rig_.spine(0));
  run_with_judge(300ms);
  ASSERT_EQ(rig_.planner().progress().sparing.asked_at, asked_at);
  rig_.planner().observe(seen::Faults{rig_.dead_spines({0, 1})});
  EXPECT_EQ(rig_.planner().progress().sparing.asked_at, kNever);
}

TEST_F(SlowJudge, EndsSoonAfterTheLastChange) {
  rig_.pin({{0, 0, 3}});
  run_with_judge(2s);
  ASSERT_TRUE(rig_.has({0, 0, 3}));
  rig_.demand(2, 5, gbps(190));
  rig_.run(100ms);
  EXPECT_THAT(jobs_, testing::IsEmpty());
}

TEST_F(SlowJudge, IsNotNeededWhilePlanningIsPaused) {
  rig_.pause();
  rig_.target({{0, 0, 3}});
  rig_.run(50ms);
  EXPECT_TRUE(rig_.has({0, 0, 3}));
  EXPECT_THAT(jobs_, testing::IsEmpty());
}

}  // namespace
}  // namespace heliostat
