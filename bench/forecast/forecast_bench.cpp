// The forecaster's CPU time on ten seconds of traffic at 4,096 ToRs, beside what a rehearsal charges for it.
#include <benchmark/benchmark.h>

#include <ctime>
#include <map>

#include "control/forecast/forecaster.h"
#include "experiment/trace/generate/generate.h"

namespace heliostat {
namespace {

constexpr Duration kPlayed = 10s;
constexpr Duration kStep = 500us;

struct RateStep {
  TorId src;
  TorId dst;
  Rate change;
};

// What happens within one step.
struct Moment {
  std::vector<RateStep> steps;
  std::vector<Notice> notices;
};

std::vector<Moment> moments_of(Shape shape, bool with_notices) {
  std::vector<Moment> moments(kPlayed / kStep + 1);
  const auto take_row = [&](const TraceRow& row) {
    const Rate rate = row.bytes / row.duration;
    if (row.dst == kAllTors || rate < gbps(2)) return Result<>();
    moments[row.start / kStep].steps.push_back({row.src, row.dst, rate});
    moments[(row.start + row.duration) / kStep].steps.push_back({row.src, row.dst, Rate() - rate});
    return Result<>();
  };
  const auto take_notice = [&](const TraceNotice& notice) {
    const TraceRow& row = notice.row;
    moments[notice.at / kStep].notices.push_back(
        {Time(row.start), row.duration, row.bytes, row.src, row.dst});
    return Result<>();
  };
  generate_trace({.shape = shape, .length = kPlayed}, take_row, with_notices ? take_notice : NoticeSink())
      .value();
  return moments;
}

void change_row(DemandRow& row, const RateStep& step) {
  auto pair = std::ranges::lower_bound(row.pairs, step.dst, {}, &PairDemand::dst);
  if (pair == row.pairs.end() || pair->dst != step.dst) pair = row.pairs.insert(pair, {step.dst});
  pair->rate = Rate(pair->rate) + step.change;
  if (Rate(pair->rate) == Rate()) row.pairs.erase(pair);
}

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

void forecast(benchmark::State& state, Shape shape, Learning learning, bool with_notices) {
  const std::vector<Moment> moments = moments_of(shape, with_notices);
  Fabric fabric;
  fabric.planner.learning = learning;
  for ([[maybe_unused]] auto iteration : state) {
    Forecaster forecaster(fabric);
    IdVector<TorId, DemandRow> rows(fabric.tors);
    Duration used{};
    std::int64_t work = 0;
    Time now;
    for (const Moment& moment : moments) {
      for (const RateStep& step : moment.steps) change_row(rows[step.src], step);
      const Duration before = thread_time();
      for (const RateStep& step : moment.steps) forecaster.heard(step.src);
      if (with_notices) forecaster.announce(now, "job", moment.notices);
      for (Time next = now; next <= now;) {
        const Forecaster::Slice slice = forecaster.advance(now, [&](TorId tor) { return rows[tor].view(); });
        work += slice.work;
        next = slice.next;
      }
      used += thread_time() - before;
      now += kStep;
    }
    state.SetIterationTime(in_ms(used) / 1000);
    state.counters["cores"] = in_ms(used) / in_ms(kPlayed);
    state.counters["charged_cores"] = in_ms(fabric.rehearsal.planning_step * work) / in_ms(kPlayed);
  }
}

void once(benchmark::internal::Benchmark* bench) {
  bench->Iterations(1)->UseManualTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(forecast, drift, Shape::kDrift, Learning::kBoth, false)->Apply(once);
BENCHMARK_CAPTURE(forecast, training, Shape::kTraining, Learning::kBoth, false)->Apply(once);
BENCHMARK_CAPTURE(forecast, training_by_sequence, Shape::kTraining, Learning::kSequence, false)->Apply(once);
BENCHMARK_CAPTURE(forecast, training_by_period, Shape::kTraining, Learning::kPeriod, false)->Apply(once);
BENCHMARK_CAPTURE(forecast, training_with_notices, Shape::kTraining, Learning::kBoth, true)->Apply(once);
BENCHMARK_CAPTURE(forecast, notices_alone, Shape::kTraining, Learning::kNone, true)->Apply(once);

}  // namespace
}  // namespace heliostat
