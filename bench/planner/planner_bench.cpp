// Times the adaptive planner, and sets its wiring against the exact optimum.
//
//   planner_bench [benchmark options] [DIR]    also writes the instances to DIR, for other solvers
#include <benchmark/benchmark.h>

#include <filesystem>
#include <fstream>

#include "instance.h"
#include "planner/support/exact_bound.h"
#include "planner/support/rig.h"

namespace heliostat {
namespace {

constexpr Duration kStep = 10ms;
constexpr int kSteps = 30;

// The defaults, except that the planner does what a solver would: it counts every pair, and
// gives each step one stage.
Fabric bench_fabric() {
  Fabric fabric = fabric_of(Instance::kTors, 16);
  fabric.planner.threshold_percent = 1;
  fabric.planner.work_per_stage = 1'000'000'000;
  return fabric;
}

// A planner, and the wiring that its stages add up to.
class Leader {
 public:
  explicit Leader(const Fabric& fabric) : fabric_(fabric), wiring_(fabric) { restart(); }

  void restart() { planner_ = make_planner(fabric_, wiring_, now_); }
  void feed(const DemandRows& rows) {
    views_.clear();
    for (const RowView row : rows.views()) views_.push_back(row);
    planner_->set_demand(now_, views_);
  }
  // Confirms the circuits of the step before, takes in the rows, and plans.
  void step(const DemandRows& rows) {
    now_ += kStep - 1ms;
    lit_.clear();
    for (const Change& change : plan_.stage.changes) {
      if (change.dst != kNoTor) lit_.push_back({change.spine, change.src, change.dst});
    }
    planner_->observe(seen::Lit{lit_});
    feed(rows);
    plan_ = planner_->plan(now_);
    work_ += plan_.work;
    // The advisers wait for a burst to be staged, and a busy circuit is not broken at once.
    for (int turn = 0; turn < 2; ++turn) {
      const Plan rest = planner_->plan(now_ += 500us);
      work_ += rest.work;
      std::ranges::copy(rest.stage.changes, std::back_inserter(plan_.stage.changes));
    }
  }
  // Applies the last step's stage. Returns the circuits that it leaves alone, which stay lit.
  Wiring settle() {
    Wiring lit = wiring_;
    for (const Change& change : plan_.stage.changes) {
      wiring_.apply(change);
      lit.apply(change);
      lit.apply({change.spine, change.src, kNoTor});
      moves_ += change.dst != kNoTor ? 1 : 0;
    }
    return lit;
  }

  [[nodiscard]] const Wiring& wiring() const { return wiring_; }
  double take_moves() { return std::exchange(moves_, 0); }
  double take_work() { return static_cast<double>(std::exchange(work_, 0)); }

 private:
  const Fabric& fabric_;
  Wiring wiring_;
  Time now_ = Rig::kStart;
  std::unique_ptr<Planner> planner_;
  std::vector<RowView> views_;
  std::vector<Circuit> lit_;
  Plan plan_;
  double moves_ = 0;
  std::uint64_t work_ = 0;
};

double percent(Rate part, Rate whole) {
  return 100 * static_cast<double>(part.value) / static_cast<double>(whole.value);
}

void cold_start(benchmark::State& state, Weights weights) {
  const Fabric fabric = bench_fabric();
  const Instance instance(weights);
  std::optional<Leader> leader;
  const DemandRows rows = packed(instance.rows());
  while (state.KeepRunning()) leader.emplace(fabric).step(rows);
  leader->settle();
  const Rate optimum = exact_bound(fabric, instance.rows());
  state.counters["optimum_mbps"] = static_cast<double>(optimum.value);
  state.counters["planned_%"] = percent(carried(fabric, instance.rows(), leader->wiring()), optimum);
  state.counters["work"] = leader->take_work();
}

void moving_demand(benchmark::State& state, Weights weights) {
  const Fabric fabric = bench_fabric();
  Instance instance(weights);
  Leader leader(fabric);
  leader.step(packed(instance.rows()));
  leader.settle();
  leader.take_moves();
  leader.take_work();
  // Weighing the wiring between steps would flush the caches, so it is done afterwards.
  std::vector<DemandRows> changes(kSteps);
  std::ranges::generate(changes, [&] { return packed(instance.step()); });
  Wiring lit(fabric);
  for (auto rows = changes.begin(); state.KeepRunning(); ++rows) {
    leader.step(*rows);
    state.PauseTiming();
    lit = leader.settle();
    state.ResumeTiming();
  }
  const Rate optimum = exact_bound(fabric, instance.rows());
  state.counters["optimum_mbps"] = static_cast<double>(optimum.value);
  state.counters["planned_%"] = percent(carried(fabric, instance.rows(), leader.wiring()), optimum);
  state.counters["lit_%"] = percent(carried(fabric, instance.rows(), lit), optimum);
  state.counters["moves"] = leader.take_moves() / kSteps;
  state.counters["work"] = leader.take_work() / kSteps;
}

// A new leader's planner takes in a full wiring and the rows of the pairs that it serves.
void failover(benchmark::State& state) {
  const Fabric fabric = bench_fabric();
  std::vector<DemandRow> served = Instance(Weights::kFlat).rows();
  for (DemandRow& row : served) row.pairs.resize(std::min<std::size_t>(row.pairs.size(), 10));
  const DemandRows rows = packed(served);
  Leader leader(fabric);
  leader.step(rows);
  leader.settle();
  while (state.KeepRunning()) {
    leader.restart();
    leader.step(rows);
  }
}

BENCHMARK_CAPTURE(cold_start, skewed, Weights::kSkewed)->Iterations(10)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(cold_start, flat, Weights::kFlat)->Iterations(10)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(moving_demand, skewed, Weights::kSkewed)->Iterations(kSteps)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(moving_demand, flat, Weights::kFlat)->Iterations(kSteps)->Unit(benchmark::kMillisecond);
BENCHMARK(failover)->Iterations(20)->Unit(benchmark::kMillisecond);

bool write_instance(const std::filesystem::path& folder, Weights weights) {
  std::ofstream out(folder / fmt::format("{}.txt", name_of(weights)));
  Instance instance(weights);
  for (int step = 0; step <= kSteps; ++step, instance.step()) instance.write(out, step);
  return out.flush().good();
}

}  // namespace
}  // namespace heliostat

// NOLINTNEXTLINE(bugprone-exception-escape): an uncaught one ends the benchmark with its message.
int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  for (const auto weights : heliostat::all_values<heliostat::Weights>()) {
    if (argc > 1 && !heliostat::write_instance(argv[1], weights)) {
      fmt::print(stderr, "{}: cannot write the instances there\n", argv[1]);
      return 2;
    }
  }
  benchmark::RunSpecifiedBenchmarks();
}
