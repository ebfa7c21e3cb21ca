#include "experiment/results/record/schedule_log.h"

#include <gmock/gmock.h>

#include "protocol/generation.h"
#include "results/scripted_cluster.h"

namespace heliostat {
namespace {

class ScheduleLogTest : public testing::Test, protected ScriptedCluster {
 protected:
  ScheduleLogTest() { log_.begin(kStart); }

  std::filesystem::path path() {
    std::filesystem::create_directories(experiment.out);
    return experiment.out / kScheduleFile;
  }
  void hear(Duration heard, int epoch, Duration proposed, Token term = Token(1)) {
    log_.add(kStart + heard, 0s,
             {.epoch = Epoch(epoch),
              .proposed_at = kStart + proposed,
              .applied_at = kStart + heard,
              .stage = {{{SpineId(2), TorId(0), TorId(1 + epoch % 7)}}},
              .term = term});
  }

  ScheduleLog log_{path(), site.fabric};
};

TEST_F(ScheduleLogTest, AfterAnOutageAStageThatOneReplicasSnapshotHidesComesFromAnother) {
  hear(20ms, 1, 1ms);
  hear(5s, 3, 30ms);
  hear(5s, 4, 5s);
  hear(5s + 20ms, 2, 25ms);
  ASSERT_TRUE(log_.commit(kStart + 6s));
  EXPECT_EQ(log_.stages(), 4);
  EXPECT_TRUE(log_.missing().empty());
}

TEST_F(ScheduleLogTest, AStageKeepsItsTimeWhenItIsReportedAgainUnderALeaderWithAnotherClock) {
  hear(20ms, 1, 1ms);
  hear(5s, 1, 27ms);
  ASSERT_TRUE(log_.commit(kStart + 6s));
  EXPECT_THAT(read(kScheduleFile), testing::ContainsRegex(R"("at_us": ?1000,)"));
}

TEST_F(ScheduleLogTest, DisconnectsWhatWasStillLitThoughAnEarlierStageHadRemovedIt) {
  const auto change = [](int src, TorId dst) { return Change{SpineId(2), TorId(src), dst}; };
  const Stage lit{{change(0, TorId(1)), change(2, TorId(3))}};
  log_.begin(kStart, [&](Epoch /*first*/) { return std::vector{lit}; });
  const std::vector<Stage> earlier{{{change(2, kNoTor), change(4, kNoTor)}}, lit, {{change(0, kNoTor)}}};
  Epoch epoch;
  for (const Stage& stage : earlier) {
    epoch = epoch.next();
    log_.add(kStart, 0s,
             {.epoch = epoch,
              .proposed_at = kStart - 1ms,
              .applied_at = kStart,
              .stage = stage,
              .term = Token(1)});
  }
  ASSERT_TRUE(log_.commit(kStart + 1s));
  EXPECT_THAT(read(kScheduleFile), testing::ContainsRegex(R"("disconnect": \[\[0, ?1\]\])"));
}

TEST_F(ScheduleLogTest, GivesUpOnAStageInTheEndAndNamesIt) {
  for (int epoch = 1; epoch < 1500; ++epoch) {
    if (epoch != 3 && (epoch < 6 || epoch > 8)) hear(epoch * 10ms, epoch, epoch * 10ms);
  }
  EXPECT_EQ(log_.missing().describe(), "epochs 3, 6 to 8");
  EXPECT_GT(log_.stages(), 1300);
}

TEST_F(ScheduleLogTest, ALateStageOfALeaderThatWasGivenUpDoesNotMoveTheOthers) {
  const Token resumed = start_generation(Token(1), ReplicaId(0), 0);
  hear(20ms, 1, 1ms);
  hear(1s, 2, 990ms, resumed);
  hear(3s, 2, 2990ms);
  ASSERT_TRUE(log_.commit(kStart + 4s));
  EXPECT_THAT(read(kScheduleFile), testing::AllOf(testing::HasSubstr(R"("at_us": 990000,)"),
                                                  testing::Not(testing::HasSubstr("2990000"))));
}

// Bug 2812.
TEST_F(ScheduleLogTest, NamesALitStageThatNobodyReportedThoughAResumeUsesItsNumberAgain) {
  const Token resumed = start_generation(Token(1), ReplicaId(0), 0);
  hear(20ms, 1, 1ms);
  log_.expect_lit(Epoch(2), 30ms);
  log_.expect_lit(Epoch(3), 2020ms);
  hear(2s, 2, 1990ms, resumed);
  hear(2030ms, 3, 2010ms, resumed);
  ASSERT_TRUE(log_.commit(kStart + 4s));
  EXPECT_EQ(log_.missing().describe(), "epoch 2");
}

TEST_F(ScheduleLogTest, NamesALitStageOfALeaderThatWasGivenUpIfItComesTooLate) {
  const Token resumed = start_generation(Token(1), ReplicaId(0), 0);
  hear(20ms, 1, 1ms);
  for (int epoch = 2; epoch < 1500; ++epoch) hear(epoch * 10ms, epoch, epoch * 10ms, resumed);
  log_.add(kStart + 15s, 0s,
           StageApplied{.stamp = {.epoch = Epoch(2), .term = Token(1)}, .at = kStart + 5ms});
  EXPECT_EQ(log_.missing().describe(), "epoch 2");
}

}  // namespace
}  // namespace heliostat
