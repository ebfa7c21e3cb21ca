// Which stages a runner records, and at what times, when replicas fail and clocks differ.
#include <gmock/gmock.h>

#include "experiment/results/result_files.h"
#include "formats/schedule_file.h"
#include "results/scripted_cluster.h"

namespace heliostat {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class RecordedStages : public testing::Test, protected ScriptedCluster {
 protected:
  // The stage connects ToR 0 to `dst` on spine 2.
  struct Step {
    int term;
    int epoch;
    int dst;

    [[nodiscard]] Stage stage() const { return {{{SpineId(2), TorId(0), TorId(dst)}}}; }
    [[nodiscard]] EpochStamp stamp() const { return {Epoch(epoch), Token(term)}; }
  };

  RecordedStages() { experiment.standing_cluster = true; }

  Actor& spine(std::uint32_t index = 2) { return actors[{Role::kSwitch, index}]; }
  void report(std::uint32_t by, Step step, std::uint32_t proposer, Duration proposed) {
    const Time at = *start + proposed + replica(proposer).clock_ahead;
    replica(by).events.add(StageCommitted{Epoch(step.epoch), at, at, now + replica(by).clock_ahead,
                                          step.stage(), Token(step.term)});
  }
  void apply(Step step) {
    spine().events.add(StageApplied{step.stamp(), now + spine().clock_ahead, false, step.stage()});
    spine().record.applied = Epoch(step.epoch);
  }
  void commit(std::uint32_t leader, Step step) {
    report(leader, step, leader, now - *start);
    apply(step);
  }
  void elect(std::uint32_t index, int term) {
    for (std::uint32_t other = 0; other < 5; ++other) replica(other).record.leading = other == index;
    replica(index).record.term = Token(term);
  }
  void cut_power() {
    for (std::uint32_t index = 0; index < 5; ++index) replica(index).answers = false;
  }

  std::vector<ScheduleStep> steps() {
    return load_schedule(experiment.out / kScheduleFile, site.fabric).value().steps;
  }
  // A clock's offset is known to within the round trip.
  static testing::Matcher<ScheduleStep> connects(int dst, Duration at) {
    const Change change{SpineId(2), TorId(0), TorId(dst)};
    return testing::AllOf(
        testing::Field(&ScheduleStep::at, testing::AllOf(testing::Ge(at), testing::Le(at + kStep))),
        testing::Field(&ScheduleStep::stage, testing::Field(&Stage::changes, Contains(change))));
  }
};

TEST_F(RecordedStages, SwitchesSendNoneWhileTheReplicasDo) {
  experiment.trace = Trace::from_rows({{0s, 600ms, Bytes(1000), 2, TorId(0), TorId(1)}}, 8).value();
  ASSERT_TRUE(perform([&](Duration elapsed) {
    const int epoch = static_cast<int>(elapsed / 1ms);
    if (elapsed > 0s && elapsed <= 500ms) commit(0, {1, epoch, 1 + (epoch % 7)});
  }));
  EXPECT_EQ(steps().size(), 500);
  EXPECT_EQ(events_sent[Role::kSwitch], 0);
}

TEST_F(RecordedStages, TheLastComeFromTheSwitchesIfTheReplicasNeverReturn) {
  spine().clock_ahead = -30ms;
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 10ms) commit(0, {1, 1, 4});
                         if (elapsed == 100ms) commit(0, {1, 2, 5});
                         if (elapsed == 101ms) commit(0, {1, 3, 6});
                         if (elapsed == 100ms) cut_power();
                       }).value();
  EXPECT_THAT(steps(), ElementsAre(connects(4, 10ms), connects(5, 100ms), connects(6, 101ms)));
  EXPECT_THAT(summary["warnings"], Contains("schedule.jsonl has epochs 2 to 3 from the switches alone"));
}

TEST_F(RecordedStages, ThePartsThatSeveralSwitchesAppliedAreOneStage) {
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed != 50ms) return;
    const Step step{1, 1, 4};
    apply(step);
    spine(3).events.add(StageApplied{step.stamp(), now, false, {{{SpineId(3), TorId(1), TorId(2)}}}});
  }));
  ASSERT_THAT(steps(), ElementsAre(connects(4, 50ms)));
  EXPECT_EQ(steps()[0].stage.changes.size(), 2);
}

TEST_F(RecordedStages, OneThatAForcedResumeGaveUpIsKeptBesideThoseThatUseItsEpochAgain) {
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 10ms) commit(0, {1, 1, 4});
    if (elapsed == 50ms) apply({1, 2, 5}), elect(3, 2);
    if (elapsed == 60ms) report(3, {2, 2, 6}, 3, elapsed);
  }));
  EXPECT_THAT(steps(), ElementsAre(connects(4, 10ms), connects(5, 50ms), connects(6, 60ms)));
}

TEST_F(RecordedStages, ClearingAHaltUndoesWhatWasGivenUp) {
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 10ms) commit(0, {1, 1, 4});
    if (elapsed == 50ms) apply({1, 2, 5}), elect(3, 2);
    if (elapsed != 90ms) return;
    const Step rewiring{2, 3, 4};
    replica(3).events.add(StageCommitted{Epoch(3), now, now, now, {}, Token(2)});
    spine().events.add(StageApplied{rewiring.stamp(), now, true, rewiring.stage()});
  }));
  EXPECT_THAT(steps(), ElementsAre(connects(4, 10ms), connects(5, 50ms), connects(4, 90ms)));
}

TEST_F(RecordedStages, ClearingAHaltUndoesWhatOnlyTheLostReplicasReported) {
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 10ms) commit(0, {1, 1, 4});
    if (elapsed == 30ms) commit(0, {1, 2, 5});
    if (elapsed == 70ms) elect(3, 2);
    if (elapsed != 90ms) return;
    const Step rewiring{2, 3, 4};
    replica(3).events.add(StageCommitted{Epoch(3), now, now, now, {}, Token(2), true});
    spine().events.add(StageApplied{rewiring.stamp(), now, true, rewiring.stage()});
  }));
  EXPECT_THAT(steps(), ElementsAre(connects(4, 10ms), connects(5, 30ms), connects(4, 90ms)));
}

TEST_F(RecordedStages, TheSummaryNamesThoseThatOnlyATorHasSeen) {
  const Json summary =
      perform([&](Duration elapsed) {
        if (elapsed == 10ms) commit(0, {1, 1, 4});
        if (elapsed == 100ms) cut_power(), spine().answers = false;
        if (elapsed == 110ms)
          host(0).events.add(CircuitUp{{SpineId(2), TorId(0), TorId(5)}, Epoch(3), now, kNever});
      }).value();
  EXPECT_THAT(
      summary["warnings"],
      Contains("the record is incomplete: schedule.jsonl lacks epochs 2 to 3, which no node reported"));
}

TEST_F(RecordedStages, TakeTheirProposersClockWhoeverReportsThem) {
  replica(1).clock_ahead = 26ms;
  replica(2).clock_ahead = -15ms;
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 40ms) elect(1, 2), replica(1).answers = false;
    if (elapsed == 45ms) report(2, {1, 1, 4}, 0, 30ms), report(2, {2, 2, 5}, 1, 42ms);
    if (elapsed == 80ms) replica(1).answers = true;
    if (elapsed == 170ms) elect(2, 3);
    if (elapsed == 195ms) report(2, {2, 3, 6}, 1, 165ms);
  }));
  EXPECT_THAT(steps(), ElementsAre(connects(4, 30ms), connects(5, 42ms), connects(6, 165ms)));
}

TEST_F(RecordedStages, TakeASwitchsTimeIfTheirProposerNeverAnswered) {
  replica(1).clock_ahead = 26ms;
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 40ms) elect(1, 2), replica(1).answers = false;
    if (elapsed == 45ms) apply({2, 1, 4});
    if (elapsed == 90ms) elect(2, 3), report(2, {2, 1, 4}, 1, 45ms);
  }));
  EXPECT_THAT(steps(), ElementsAre(connects(4, 45ms)));
}

TEST_F(RecordedStages, TakeTheClockThatTheirProposerRestartedWith) {
  experiment.trace = Trace::from_rows({{0s, 600ms, Bytes(1000), 2, TorId(0), TorId(1)}}, 8).value();
  const Json summary =
      perform([&](Duration elapsed) {
        if (elapsed == 10ms) commit(0, {1, 1, 4});
        if (elapsed == 50ms) cut_power();
        if (elapsed == 300ms) {
          replica(0) = {.record = {.incarnation = Incarnation(2), .ready = true}, .clock_ahead = 26ms};
          elect(0, 2);
        }
        if (elapsed == 400ms) report(0, {2, 2, 5}, 0, elapsed);
      }).value();
  EXPECT_THAT(steps(), ElementsAre(connects(4, 10ms), connects(5, 400ms)));
  EXPECT_THAT(summary["warnings"].dump(), testing::Not(HasSubstr(kScheduleFile)));
}

}  // namespace
}  // namespace heliostat
