#include "experiment/sim/idle_time.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "experiment/results/result_files.h"
#include "experiment/sim/rehearsal.h"
#include "support/driver.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

// Rehearses with the idle time and without it, and compares what the two write.
class IdleTimeTest : public testing::Test {
 protected:
  ~IdleTimeTest() override {
    std::error_code ignored;
    remove_all(folder_, ignored);
  }

  void offer(Duration start, Duration duration, Bytes bytes, int src, int dst) {
    rows_.push_back({start, duration, bytes, rows_.size() + 2, TorId(src), TorId(dst)});
  }
  void offer_hot_spot(Duration start, int src, int dst) { offer(start, 100ms, gbps(90) * 100ms, src, dst); }

  [[nodiscard]] Experiment experiment(const std::string& name) const {
    return {.fabric = fabric,
            .layout = kTinyLayout,
            .trace = Trace::from_rows(rows_, fabric.tors).value(),
            .schedule = schedule,
            .faults = faults,
            .out = folder_ / name,
            .folder = ResultsFolder::claim(folder_ / name, ResultsFolder::Use::kRun, {}).value(),
            .controllers = first_replicas(fabric.consensus.replicas)};
  }

  Json run(const std::string& name, const RehearsalOptions& options) {
    return rehearse(experiment(name), options).value();
  }

  [[nodiscard]] std::string read(const std::string& name, std::string_view file) const {
    std::ifstream in(folder_ / name / file);
    return {std::istreambuf_iterator<char>(in), {}};
  }

  void expect_same_results(Duration least_skipped, double error_by_path = 0) {
    Json cut = run("cut", {});
    const Json whole = run("whole", {.skip_idle_time = false});
    for (const auto& [path, bytes] : whole["bytes"]["delivered_by_path"].items()) {
      EXPECT_NEAR(std::exchange(cut["bytes"]["delivered_by_path"][path], bytes).get<double>(),
                  bytes.get<double>(), error_by_path * bytes.get<double>());
    }
    EXPECT_GE(cut["idle_ms_skipped"], least_skipped / 1ms);
    EXPECT_EQ(whole["idle_ms_skipped"], 0);
    for (const char* key : {"score", "bytes", "flows", "faults", "warnings", "broken_promises", "length_ms"})
      EXPECT_EQ(cut[key], whole[key]) << key;
    for (const std::string_view file : {kCircuitsFile, kFlowsFile, kScheduleFile}) {
      if (file == kFlowsFile && error_by_path > 0) continue;  // Its percentiles are in the summary.
      EXPECT_EQ(read("cut", file), read("whole", file)) << file;
    }
  }

  Fabric fabric = tiny_fabric();
  std::optional<Schedule> schedule;
  std::vector<Fault> faults;

 private:
  std::vector<TraceRow> rows_;
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / fmt::format("heliostat-idle-{}", getpid());
};

TEST(IdleCuts, MapsBothWays) {
  IdleCuts cuts;
  cuts.add(2s, 10s);
  cuts.add(15s, 100s);
  for (const auto& [traced, played] :
       {std::pair(-1s, -1s), {1s, 1s}, {12s, 2s}, {14s, 4s}, {115s, 5s}, {200s, 90s}}) {
    EXPECT_EQ(cuts.played(traced), played);
    EXPECT_EQ(cuts.traced(played), traced);
  }
}

TEST_F(IdleTimeTest, GapsAtTheStartAndInTheMiddleChangeNoResult) {
  offer_hot_spot(20'003ms, 0, 5);
  offer_hot_spot(40'117ms, 0, 6);
  offer(60'000'011us, 0s, Bytes(1000), 3, 4);
  expect_same_results(21s);
}

TEST_F(IdleTimeTest, AJobThatPausesIsPredictedAsIfNothingWereCut) {
  for (const Duration from : {0s, 120s}) {
    for (int phase = 0; phase < 12; ++phase) offer_hot_spot(from + phase * 1500ms, 0, 1 + (phase % 3));
  }
  expect_same_results(28s);
}

TEST_F(IdleTimeTest, AScheduleStepInAGapKeepsItsTime) {
  fabric.planner.policy = Policy::kNone;
  schedule = {
      .steps = {{25s, {{{SpineId(2), TorId(0), TorId(5)}}}}, {75s, {{{SpineId(2), TorId(0), TorId(6)}}}}}};
  offer_hot_spot(50s, 0, 5);
  expect_same_results(40s);
  EXPECT_THAT(read("cut", kCircuitsFile), HasSubstr("\n2,0,6,"));
}

TEST_F(IdleTimeTest, ALeaseEndsOnTimeAfterAFaultInAGap) {
  faults = {{30s, FaultAction::kIsolate, node_of(SpineId(2))},
            {30s, FaultAction::kPause, node_of(SpineId(3))},
            {70s, FaultAction::kHeal, node_of(SpineId(2))},
            {70s, FaultAction::kResume, node_of(SpineId(3))}};
  offer_hot_spot(0s, 0, 5);
  offer_hot_spot(100s, 0, 6);
  expect_same_results(24s);
  EXPECT_THAT(read("cut", kCircuitsFile), testing::ContainsRegex(",3[01][0-9]{6}\n"));
}

TEST_F(IdleTimeTest, AFlowThatOutlastsItsEstimateIsNotCutShort) {
  fabric.planner.policy = Policy::kNone;
  fabric.planner.learning = Learning::kNone;
  fabric.demand_aware.spines = 16;  // The estimate counts on them, and nothing lights them.
  for (int src = 1; src < 8; ++src) offer(0s, 0s, gbps(100) * 4s, src, 0);
  offer(60s, 0s, Bytes(1000), 3, 4);
  expect_same_results(20s);
  const Experiment inputs = experiment("");
  const Site site(fabric, kTinyLayout);
  const IdleCuts first_guess = CutAttempts(inputs, site).next();
  EXPECT_GT(run("cut", {})["flows"]["max_ms"], first_guess.all().front().played_at / 1ms);
}

TEST_F(IdleTimeTest, ManyLightFlowsArePlayedCloseTogether) {
  offer_hot_spot(0s, 0, 5);
  for (int flow = 0; flow < 200; ++flow)
    offer(5s + flow * 700'001us, 0s, Bytes(5'000 * (flow + 1)), flow % 8, (flow + 1 + (flow / 8 % 7)) % 8);
  offer_hot_spot(170s, 0, 6);
  expect_same_results(90s, 0.03);
}

TEST_F(IdleTimeTest, BurstsThatCanBeLearntAreNotPlayedCloseTogether) {
  for (int burst = 0; burst < 43'200; ++burst) offer(burst * 2s, 1ms, gbps(80) * 1ms, 1, 0);
  const Experiment inputs = experiment("");
  const Site site(fabric, kTinyLayout);
  EXPECT_EQ(CutAttempts(inputs, site).next().skipped(), 0s);
}

TEST_F(IdleTimeTest, TrafficThatGetsCircuitsIsNotTakenForLight) {
  fabric.planner.learning = Learning::kNone;  // Or the first attempt would see the circuits coming.
  for (int burst = 0; burst < 130; ++burst)
    offer(2s + burst * 500ms, 9ms, gbps(100) * 9ms, 0, 1 + (burst % 2));
  const Experiment inputs = experiment("");
  const Site site(fabric, kTinyLayout);
  EXPECT_GT(CutAttempts(inputs, site).next().all().size(), 60);
  expect_same_results(0s);
  EXPECT_THAT(read("cut", kCircuitsFile), HasSubstr(",0,2,"));
}

TEST_F(IdleTimeTest, AYearGivesTheSameSmallFilesOnAnyThreads) {
  offer_hot_spot(0s, 0, 5);
  offer_hot_spot(24h * 365, 0, 6);
  const Json summary = run("one", {.threads = 1});
  EXPECT_EQ(run("three", {.threads = 3}), summary);
  EXPECT_LT(summary["score"]["p99_ms"], 15);
  EXPECT_EQ(summary["score"]["needs_timed"], 1);
  EXPECT_LE(std::ranges::count(read("one", kSeriesFile), '\n'), 1001);
  EXPECT_THAT(read("one", kSeriesFile), HasSubstr("\n31536000"));
}

}  // namespace
}  // namespace heliostat
