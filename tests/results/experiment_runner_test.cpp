#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <set>

#include "experiment/results/result_files.h"
#include "formats/schedule_file.h"
#include "results/scripted_cluster.h"

namespace heliostat {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

constexpr Circuit kCircuit{SpineId(2), TorId(0), TorId(1)};
constexpr NodeId kHost{Role::kTor, 0};

class ExperimentRunnerTest : public testing::Test, protected ScriptedCluster {
 protected:
  void light(Epoch epoch) {
    host(0).events.add(CircuitUp{kCircuit, epoch, now + host(0).clock_ahead, kNever});
  }
  void release() { host(0).events.add(CircuitDown{kCircuit, now + host(0).clock_ahead}); }
  void commit(std::uint32_t at_replica, int epoch, Duration proposed) {
    const Stage stage{{{SpineId(2), TorId(0), TorId(epoch)}}};
    const Time applied_at = now + replica(at_replica).clock_ahead;
    replica(at_replica)
        .events.add(StageCommitted{Epoch(epoch), now, *start + proposed, applied_at, stage, Token(1)});
  }
  void elect(std::uint32_t index, int term) {
    replica(index).record.leading = true;
    replica(index).record.term = Token(term);
  }
};

TEST_F(ExperimentRunnerTest, StartsOnARoundInstantAndWritesTheSummaryThatItReturns) {
  carry(0, Bytes(1000), false);
  const Json summary = perform().value();
  EXPECT_EQ(start->time_since_epoch() % 100ms, 0s);
  EXPECT_EQ(summary["extra"], 7);
  EXPECT_EQ(Json::parse(read(kSummaryFile)), summary);
  EXPECT_TRUE(check_promises(summary));
}

TEST_F(ExperimentRunnerTest, NamesTheNodesThatNeverGetReadyAndLeavesTheEarlierResultsAsTheyWere) {
  const auto contents = [&] {
    std::map<std::string, std::string> files;
    for (const std::filesystem::path& file : std::filesystem::directory_iterator(experiment.out))
      files[file.filename()] = read(file.filename().string());
    return files;
  };
  ASSERT_TRUE(perform());
  experiment.folder.reset();
  const auto earlier = contents();
  actors[{Role::kSwitch, 3}].record.ready = false;
  host(1).answers = false;
  EXPECT_THAT(perform().error().message, EndsWith("not ready: switch:3, tor:1"));
  experiment.folder.reset();
  EXPECT_EQ(contents(), earlier);
}

TEST_F(ExperimentRunnerTest, RecordsEachCircuitOnceThoughRepliesAreLostAndRepeated) {
  copies_of_reply = [random = std::minstd_rand(1)]() mutable { return static_cast<int>(random() % 3); };
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 10ms || elapsed == 90ms) light(Epoch(elapsed / 1ms));
    if (elapsed == 50ms || elapsed == 150ms) release();
  }));
  EXPECT_THAT(read(kCircuitsFile), EndsWith("down_us\n2,0,1,10,10000,50000\n2,0,1,90,90000,150000\n"));
}

TEST_F(ExperimentRunnerTest, ACircuitEndsWhenItsHostWasLastSeenAlive) {
  experiment.faults = {{55ms, FaultAction::kKill, kHost}, {100ms, FaultAction::kRestart, kHost}};
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 10ms) light(Epoch(1));
  }));
  EXPECT_THAT(read(kCircuitsFile), testing::ContainsRegex("down_us\n2,0,1,1,10000,5[345]000\n$"));
}

TEST_F(ExperimentRunnerTest, ResolvesTheLeaderAndKillsWhatIsStillPausedAtTheEnd) {
  experiment.faults = {{10ms, FaultAction::kKill},
                       {20ms, FaultAction::kPause},
                       {150ms, FaultAction::kResume},
                       {170ms, FaultAction::kPause, kHost}};
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 60ms) elect(3, 2);
                       }).value();
  EXPECT_THAT(injected, ElementsAre("kill controller:0 at 10", testing::StartsWith("pause controller:3"),
                                    "resume controller:3 at 150", "pause tor:0 at 170",
                                    testing::StartsWith("kill tor:0")));
  EXPECT_EQ(summary["faults"].back()["action"], "kill");
  EXPECT_GE(summary["faults"].back()["at_ms"], 200);
  EXPECT_EQ(summary["control"]["term_changes"], 1);
  EXPECT_EQ(summary["control"]["needless_elections"], 0);
}

TEST_F(ExperimentRunnerTest, SkipsAFaultOnTheLeaderRatherThanHoldUpTheNext) {
  experiment.faults = {
      {10ms, FaultAction::kKill}, {20ms, FaultAction::kKill}, {100ms, FaultAction::kRestart}};
  const Json summary = perform().value();
  EXPECT_THAT(injected, ElementsAre("kill controller:0 at 10", "restart controller:0 at 100"));
  EXPECT_EQ(summary["faults"][1]["target"], nullptr);
}

TEST_F(ExperimentRunnerTest, CountsAnElectionWithNoFaultAsNeedless) {
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 60ms) elect(3, 2);
                       }).value();
  EXPECT_EQ(summary["control"]["needless_elections"], 1);
}

TEST_F(ExperimentRunnerTest, PiecesTheScheduleTogetherFromAllReplicas) {
  ASSERT_TRUE(perform([&](Duration elapsed) {
    if (elapsed == 30ms) commit(0, 1, 10ms), commit(0, 3, 30ms);
    if (elapsed == 90ms) commit(1, 1, 10ms), commit(1, 2, 20ms);
  }));
  const Schedule schedule = load_schedule(experiment.out / kScheduleFile, site.fabric).value();
  EXPECT_TRUE(schedule.staged);
  const auto at = [](Duration time) { return testing::Field(&ScheduleStep::at, time); };
  EXPECT_THAT(schedule.steps, ElementsAre(at(10ms), at(20ms), at(30ms)));
}

TEST_F(ExperimentRunnerTest, FollowsRedirectsWithOneIdAndOutlastsTheSchedule) {
  experiment.schedule = Schedule{.steps = {{.at = 900ms}}};
  std::set<RequestId> ids;
  answer_operator = [&](NodeId to, const OperatorRequest& request) -> std::optional<OperatorReply> {
    ids.insert(request.id);
    EXPECT_EQ(std::get<ApplySchedule>(request.body).start, start);
    if (to.index != 2) return OperatorReply{request.id, Outcome::kNotLeader, ReplicaId(2)};
    return OperatorReply{request.id, now > *start + 900ms ? Outcome::kDone : Outcome::kCommitted};
  };
  const Json summary = perform().value();
  EXPECT_EQ(ids.size(), 1);
  EXPECT_GT(summary["length_ms"], 900);
  EXPECT_THAT(summary["warnings"].dump(), testing::Not(HasSubstr("schedule")));
}

TEST_F(ExperimentRunnerTest, FailsIfTheScheduleIsRefusedForGood) {
  experiment.schedule = Schedule{};
  answer_operator = [](NodeId /*to*/, const OperatorRequest& request) {
    return OperatorReply{.id = request.id, .outcome = Outcome::kRefused, .text = "no majority"};
  };
  EXPECT_EQ(perform().error().message, "the schedule was not committed: no majority");
}

TEST_F(ExperimentRunnerTest, WaitsForAFlowThatOutlastsTheTraceForAsLongAsItMoves) {
  Record& record = host(0).record;
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 0s) record.ledger.accepted += record.held = Bytes(1000);
                         if (elapsed < 0s || elapsed % 2s != 0s || record.held == Bytes()) return;
                         record.held -= Bytes(100);
                         record.ledger.delivered[Path::kStatic] += Bytes(100);
                       }).value();
  EXPECT_EQ(summary["bytes"]["delivered"], 1000);
  EXPECT_EQ(summary["warnings"], Json::array());
}

TEST_F(ExperimentRunnerTest, BytesThatNeverMoveBreakAPromise) {
  host(0).record.ledger.accepted += host(0).record.held = Bytes(1000);
  EXPECT_THAT(broken_promises(perform().value()),
              ElementsAre("promise 5 was broken: 1000 bytes were neither delivered nor dropped"));
}

TEST_F(ExperimentRunnerTest, ChargesAHostThatFallsSilentWithNoNotice) {
  host(0).record.ledger.accepted += host(0).record.held = Bytes(1000);
  const Json summary = perform([&](Duration elapsed) { host(0).answers = elapsed < 100ms; }).value();
  EXPECT_EQ(summary["bytes"]["dropped"]["tor_down"], 1000);
  EXPECT_EQ(summary["warnings"], Json::array({"the record is incomplete: tor:0 stopped answering"}));
  EXPECT_EQ(summary["broken_promises"], Json::array());
}

TEST_F(ExperimentRunnerTest, DarkLinkPacketsAndLostPathsBreakPromises) {
  actors[{Role::kSwitch, 2}].record.ledger.dark_link_packets = 3;
  experiment.faults = {{10ms, FaultAction::kKill, NodeId{Role::kSwitch, 0}},
                       {20ms, FaultAction::kPause, NodeId{Role::kSwitch, 1}},
                       {21ms, FaultAction::kResume, NodeId{Role::kSwitch, 1}}};
  EXPECT_THAT(broken_promises(perform().value()),
              ElementsAre(HasSubstr("3 packets were sent into dark links"), HasSubstr("56 pairs of ToRs")));
}

TEST_F(ExperimentRunnerTest, SwitchesThatAnswerItButAreCutOffFromTheHostsAreDown) {
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed != 10ms) return;
                         for (const std::uint32_t index : {0, 1})
                           host(index).record.host->unusable_spines = {SpineId(0), SpineId(1)};
                       }).value();
  EXPECT_THAT(broken_promises(summary), ElementsAre(HasSubstr("56 pairs of ToRs")));
}

TEST_F(ExperimentRunnerTest, OneHostThatIsCutOffFromTheStaticAndRotorSpinesHasNoPath) {
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 10ms) host(0).record.host->unusable_spines = {SpineId(0), SpineId(1)};
                       }).value();
  EXPECT_THAT(broken_promises(summary), ElementsAre(HasSubstr("44 pairs of ToRs")));
}

// Bug 781. A host loses its gateway. It has another from 50 ms on, but two of its links return later.
class ReturningHost : public ExperimentRunnerTest {
 protected:
  auto broken_if(Duration switches_run_at, Duration links_return_at) {
    std::vector<SpineId> all;
    std::ranges::copy(site.switches(), std::back_inserter(all));
    const auto script = [&](Duration elapsed) {
      std::vector<SpineId>& unusable = host(0).record.host->unusable_spines;
      if (elapsed == 10ms) unusable = all;
      if (elapsed == 50ms) unusable = {SpineId(0), SpineId(1)};
      if (elapsed == links_return_at) unusable.clear();
      for (const std::uint32_t index : {0, 1})
        actors[{Role::kSwitch, index}].answers = elapsed < 50ms || elapsed >= switches_run_at;
    };
    return broken_promises(perform(script).value());
  }
};

TEST_F(ReturningHost, WaitsForSlowSwitchesWithNoPromiseBroken) {
  EXPECT_THAT(broken_if(150ms, 150ms), testing::IsEmpty());
}

TEST_F(ReturningHost, HasNoPathIfItIsSlowToTakeBackSoundSwitches) {
  EXPECT_THAT(broken_if(50ms, 150ms), ElementsAre(HasSubstr("44 pairs of ToRs")));
}

TEST_F(ReturningHost, HasNoPathIfTheSwitchesStaySilent) {
  EXPECT_THAT(broken_if(400ms, 400ms), ElementsAre(HasSubstr("44 pairs of ToRs")));
}

TEST_F(ExperimentRunnerTest, WaitsForBytesThatAreOnlyMakingHops) {
  Record& sender = host(0).record;
  Record& spine = actors[{Role::kSwitch, 0}].record;
  sender.peers = {{{Role::kSwitch, 0}, spine.incarnation}};
  spine.peers = {{kHost, sender.incarnation}};
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 10ms) sender.ledger.accepted += sender.held = Bytes(1000);
                         if (elapsed == 30s)
                           sender.ledger.delivered[Path::kStatic] += std::exchange(sender.held, {});
                         if (sender.held == Bytes()) return;
                         for (PeerBytes* end : {sender.peers.data(), spine.peers.data()})
                           end->received = end->sent += Bytes(1000);
                       }).value();
  EXPECT_THAT(broken_promises(summary), testing::IsEmpty());
}

TEST_F(ExperimentRunnerTest, CountsReportsOverTheSpanOfTheTraceOnly) {
  const Json summary =
      perform([&](Duration /*elapsed*/) { actors[{Role::kCollector, 1}].record.reports_taken += 8; }).value();
  EXPECT_EQ(summary["reports_per_second"], 8000);
}

TEST_F(ExperimentRunnerTest, OnAStandingClusterLeavesOutThePastButKeepsItsCircuits) {
  experiment.standing_cluster = true;
  experiment.start = kStart + 1s;
  Record& record = host(0).record;
  record.ledger.accepted = record.ledger.delivered[Path::kCircuit] = {UINT64_MAX - 5};
  record.host->lit = {{kCircuit, Epoch(9), kStart - 2s, kNever}};
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed != 40ms) return;
                         carry(0, Bytes(1000));
                         record.host->lit.clear();
                         release();
                       }).value();
  EXPECT_EQ(summary["bytes"]["accepted"], 1000);
  EXPECT_THAT(read(kCircuitsFile), EndsWith("down_us\n2,0,1,9,-3000000,40000\n"));
  EXPECT_THAT(read(kScheduleFile), HasSubstr(R"({"at_us": 0, "stage": 1, "spine": 2, "connect": [[0, 1]]})"));
}

TEST_F(ExperimentRunnerTest, TimesEachHostFromItsOwnStartAndStatesTheClockError) {
  experiment.standing_cluster = true;
  host(0).clock_ahead = 7ms;
  const Json summary = perform([&](Duration elapsed) {
                         carry(0, Bytes());
                         if (elapsed == 10ms) light(Epoch(1));
                       }).value();
  EXPECT_THAT(read(kCircuitsFile), HasSubstr("\n2,0,1,1,10000,"));
  EXPECT_EQ(summary["clock_error_us"], whole_us(7ms + kStep));
}

TEST_F(ExperimentRunnerTest, KeepsTheFirstAndLastStagesWhateverTheLeadersClockSays) {
  experiment.standing_cluster = true;
  for (const Duration ahead : {-56ms, 56ms}) {
    start.reset();
    replica(0) = {.record = replica(0).record, .clock_ahead = ahead};
    ASSERT_TRUE(perform([&](Duration elapsed) {
      if (elapsed == -10ms) commit(0, 1, elapsed + ahead);
      if (elapsed == 5ms) commit(0, 2, elapsed + ahead);
      if (elapsed == 200ms) commit(0, 3, elapsed + ahead);
    }));
    const auto near = [](Duration time) {
      return testing::Field(&ScheduleStep::at, testing::AllOf(testing::Ge(time), testing::Le(time + kStep)));
    };
    EXPECT_THAT(load_schedule(experiment.out / kScheduleFile, site.fabric).value().steps,
                ElementsAre(near(5ms), near(200ms)));
  }
}

TEST_F(ExperimentRunnerTest, KeepsAnAgreedStartWithoutASilentReplicaOrCollector) {
  experiment.standing_cluster = true;
  experiment.start = kStart + 2s;
  replica(2).answers = actors[{Role::kCollector, 1}].answers = false;
  const Json summary = perform().value();
  EXPECT_EQ(start, experiment.start);
  EXPECT_THAT(summary["warnings"], Contains("at the start, not ready: controller:2, collector:1"));
}

TEST_F(ExperimentRunnerTest, KeepsAnAgreedStartWithoutTheNodesThatAreLate) {
  experiment.standing_cluster = true;
  experiment.start = kStart + 2s;
  host(1).record.ready = false;
  const Json summary = perform().value();
  EXPECT_EQ(start, experiment.start);
  EXPECT_THAT(summary["warnings"], Contains("at the start, not ready: tor:1"));
}

TEST_F(ExperimentRunnerTest, DoesNotStartWithoutAHostsEarlierTotals) {
  experiment.standing_cluster = true;
  experiment.start = kStart + 2s;
  host(1).answers = false;
  EXPECT_THAT(perform().error().message, HasSubstr("not ready: tor:1"));
}

TEST_F(ExperimentRunnerTest, DoesNotStartWithoutASwitchsEarlierTotals) {
  experiment.standing_cluster = true;
  actors[{Role::kSwitch, 1}].answers = false;
  EXPECT_THAT(perform().error().message, HasSubstr("not ready: switch:1"));
  EXPECT_FALSE(start);
}

TEST_F(ExperimentRunnerTest, WarnsOfReportsThatDidNotArrive) {
  experiment.trace = Trace::from_rows({{0s, 1s, Bytes(70), 2, TorId(0), TorId(1)}}, 8).value();
  EXPECT_THAT(perform().value()["warnings"].dump(), HasSubstr("reports did not arrive"));
}

TEST_F(ExperimentRunnerTest, ListsFlowsWithAndWithoutAnEnd) {
  experiment.trace =
      Trace::from_rows(
          {{5ms, 0s, Bytes(70), 3, TorId(0), TorId(1)}, {1ms, 0s, Bytes(9), 4, TorId(2), kAllTors}}, 8)
          .value();
  carry(0, Bytes(79), false);
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 8ms) host(0).events.add(FlowFinished{{3, *start + 5ms}, now});
                       }).value();
  EXPECT_THAT(read(kFlowsFile), EndsWith("completion_us\n3,0,1,70,5000,3000\n4,2,*,9,1000,\n"));
  EXPECT_EQ(summary["flows"]["unfinished"], 1);
}

TEST_F(ExperimentRunnerTest, TimesAFlowByItsSourcesClockAlone) {
  experiment.trace = Trace::from_rows({{1ms, 0s, Bytes(70), 3, TorId(4), TorId(1)}}, 8).value();
  const auto finish_by_slow_clock = [&](Duration elapsed) {
    if (elapsed == 8ms) host(0).events.add(FlowFinished{{3, *start - 2ms}, *start - 2ms + 60us});
  };
  ASSERT_TRUE(perform(finish_by_slow_clock));
  EXPECT_THAT(read(kFlowsFile), EndsWith("completion_us\n3,4,1,70,1000,60\n"));
}

TEST_F(ExperimentRunnerTest, DoesNotTakeAFlowOfAnEarlierReplayForItsOwn) {
  experiment.standing_cluster = true;
  experiment.trace = Trace::from_rows({{5ms, 0s, Bytes(70), 3, TorId(0), TorId(1)}}, 8).value();
  const auto finish_both = [&](Duration elapsed) {
    if (elapsed == 8ms) host(0).events.add(FlowFinished{{3, *start + 5ms}, now});
    if (elapsed == 9ms) host(0).events.add(FlowFinished{{3, kStart - 1s}, now});
  };
  ASSERT_TRUE(perform(finish_both));
  EXPECT_THAT(read(kFlowsFile), EndsWith("completion_us\n3,0,1,70,5000,3000\n"));
}

TEST_F(ExperimentRunnerTest, SplitsRetargetTimeIntoStepsThatAddUp) {
  carry(0, Bytes(1000), false);
  const Json summary =
      perform([&](Duration elapsed) {
        if (elapsed == 12ms) commit(0, 1, 10ms);
        if (elapsed == 29ms)
          host(0).events.add(CircuitUp{kCircuit, Epoch(1), now, *start + 9ms, {3ms, 10ms, *start + 13ms}});
      }).value();
  std::vector<double> medians;
  for (const char* step : {"report_and_plan", "commit", "release", "dark", "confirm"}) {
    medians.push_back(summary["retarget_steps"][step]["p50_ms"]);
  }
  EXPECT_THAT(medians, ElementsAre(1, 2, 3, 10, 4));
  EXPECT_EQ(summary["retarget_hops"]["command"]["p50_ms"], 1);
  EXPECT_EQ(summary["retarget_hops"]["confirm"]["of_p99_ms"], 3);
}

TEST_F(ExperimentRunnerTest, AnIncompleteRecordKeepsItsHopsUnderAnotherName) {
  carry(0, Bytes(1000), false);
  const Json summary =
      perform([&](Duration elapsed) {
        if (elapsed == 12ms) commit(0, 1, 10ms);
        if (elapsed == 29ms)
          host(0).events.add(CircuitUp{kCircuit, Epoch(1), now, *start + 9ms, {3ms, 10ms, *start + 13ms}});
        host(0).answers = elapsed < 70ms;
      }).value();
  ASSERT_EQ(summary["complete"], false);
  EXPECT_EQ(summary["retarget_hops"]["command"]["count"], 0);
  EXPECT_EQ(summary["partial_hops"]["command"]["p50_ms"], 1);
}

TEST_F(ExperimentRunnerTest, TimesTheStepsOnlyOfNeedsThatBeganAfterTimeZero) {
  carry(0, Bytes(1000), false);
  const Duration first_step = site.fabric.data_plane.arrival_notice;
  const Json summary = perform([&](Duration elapsed) {
                         if (elapsed == 12ms) commit(0, 1, 10ms);
                         if (elapsed != 29ms) return;
                         for (const Time needed_at : {kNever, *start + first_step, *start + 1ms})
                           host(0).events.add(CircuitUp{kCircuit, Epoch(1), now, needed_at});
                       }).value();
  EXPECT_EQ(summary["retarget_steps"]["report_and_plan"]["count"], 1);
  EXPECT_EQ(summary["retarget_steps"]["report_and_plan"]["max_ms"], 9);
}

}  // namespace
}  // namespace heliostat
