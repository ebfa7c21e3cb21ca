#include "experiment/sim/capacity.h"

#include <atomic>
#include <map>

#include "base/check.h"
#include "base/thread_pool.h"
#include "experiment/fast/engine.h"
#include "experiment/sim/thread_count.h"
#include "experiment/sim/windowed_trial.h"
#include "formats/jobs/job_graph.h"
#include "formats/scaling.h"

namespace heliostat {
namespace {

// journal/capacity-in-windows.md compares these with other lengths.
constexpr Duration kShortestWindow = 10min;
constexpr Duration kWindowWarmUp = 5min;
constexpr std::int64_t kMostTraceWindows = 96;  // Fewer and longer ones spend less on warming up.
// A flow can outlast its window. With few enough bytes, such flows move the answer by less than its
// precision.
constexpr double kMostFlowShareInWindows = 0.01;

double fraction(Bytes part, Bytes whole) {
  return static_cast<double>(part.value) / static_cast<double>(std::max<std::int64_t>(whole.value, 1));
}

// Every input that counts bytes is scaled here.
Result<Experiment> at_scale(Experiment experiment, double scale) {
  experiment.trace = HELIO_TRY(scaled(experiment.trace, scale, experiment.fabric.tors));
  experiment.notices = HELIO_TRY(experiment.notices.scaled(scale));
  return experiment;
}

// A trial that is still busy by then need not go on. Where rows wait for each other, every job may take its
// full time after the one before, and with no limit on that a row with a duration may still be to come.
double latest_end_ms(const CapacitySearch& search, const Trace& trace) {
  const std::optional<double> each_ms = search.limits.most_completion_ms;
  if (trace.graph() != nullptr && !each_ms) return std::numeric_limits<double>::infinity();
  return in_ms(trace.length()) + (each_ms.value_or(0) * search.load.most_in_a_row) + in_ms(kCountingSlack);
}

// With `to_the_end`, drops do not stop it.
Result<Trial> try_scale(const CapacitySearch& search, const CapacityCandidate& candidate, double scale,
                        Engine engine, std::size_t threads, bool to_the_end = false) {
  if (search.windows) return try_in_windows(search, candidate, scale, threads, to_the_end);
  Experiment experiment = HELIO_TRY(at_scale(candidate.experiment, scale));
  experiment.drops = std::make_shared<DropLog>();
  const CapacityLimits& limits = search.limits;
  const Bytes offered = experiment.trace.bytes();
  const double overdue_ms = latest_end_ms(search, experiment.trace);
  Trial trial{.scale = scale, .engine = engine};

  RehearsalOptions options = search.rehearsal;
  options.engine = engine;
  threads = std::max<std::size_t>(threads, 1);
  options.threads = engine == Engine::kFast ? threads : thread_count(experiment.layout, 0, threads);
  options.name = fmt::format("{} at {} times", candidate.name, scale);
  options.stop_when = [&](Duration elapsed, const ByteTotals& totals) {
    const Bytes dropped = totals.all_dropped();
    const Bytes sent = totals.all_delivered() + dropped;
    const bool flows_overdue = search.load.flow_share > 0 && in_ms(elapsed) > overdue_ms && sent < offered;
    // An overdue trial ends here, so what still waits is never sent, and must not thin out the drops.
    trial.dropped_share = fraction(dropped, flows_overdue ? sent : totals.accepted);
    if (fraction(dropped, flows_overdue ? sent : offered) > limits.most_dropped_share) {
      trial.verdict = Trial::Verdict::kDrops;
    } else if (flows_overdue && limits.most_completion_ms) {
      trial.verdict = Trial::Verdict::kSlowFlows;
    }
    return (!trial.carried() && !to_the_end) || flows_overdue;
  };
  Result<Json> summary = rehearse(experiment, options);
  // Only playing a trace shows that its rates are beyond the fast engine.
  if (!summary && engine == Engine::kFast && !search.engine && experiment.trace.graph() == nullptr)
    return try_scale(search, candidate, scale, Engine::kFull, threads, to_the_end);
  trial.summary = HELIO_TRY(std::move(summary));
  if (trial.summary.is_null()) return trial;
  trial.bottleneck = bottleneck_of(std::move(*experiment.drops));

  if (const Result<> kept = check_promises(trial.summary); !kept)
    return failed("{}: {}", options.name, kept.error().message);
  const Bytes dropped(dropped_bytes(trial.summary));
  const Bytes delivered(trial.summary.at("bytes").at("delivered").get<std::int64_t>());
  trial.dropped_share = fraction(dropped, delivered + dropped);
  const Json& flows = trial.summary.at("flows");
  if (trial.dropped_share > limits.most_dropped_share) {
    trial.verdict = Trial::Verdict::kDrops;
  } else if (limits.most_completion_ms &&
             (flows.at("unfinished") != 0 || trial.completion_ms() > limits.most_completion_ms)) {
    trial.verdict = Trial::Verdict::kSlowFlows;
  }
  return trial;
}

// Searches for one candidate's capacity.
class CandidateSearch {
 public:
  // `threads` gives those for the next trial, or 0 to give up.
  CandidateSearch(const CapacitySearch& search, const CapacityCandidate& candidate,
                  std::function<std::size_t()> threads)
      : search_(search),
        candidate_(candidate),
        threads_(std::move(threads)),
        engine_(search.engine.value_or(fast::check(candidate.experiment) ||
                                               candidate.experiment.trace.graph() != nullptr
                                           ? Engine::kFast
                                           : Engine::kFull)) {}

  Result<Trials> run() {
    HELIO_TRY(find_edge());
    if (moves_circuits() && search_.load.flow_share < 1) {
      HELIO_TRY(try_lighter_loads());
      HELIO_TRY(find_edge());
    }
    if (!search_.engine && candidate_.experiment.trace.graph() == nullptr &&
        candidate_.experiment.trace.length() <= kLongestConfirmed) {
      engine_ = Engine::kFull;
      tried_ahead_.clear();
    }
    HELIO_TRY(confirm_edge());
    HELIO_TRY(find_bottleneck());
    return std::move(trials_);
  }

 private:
  [[nodiscard]] bool moves_circuits() const {
    const Fabric& fabric = candidate_.experiment.fabric;
    return fabric.planner.policy != Policy::kNone && fabric.demand_aware.spines > 0;
  }

  // The full engine takes too much memory for that, and one trial's windows use the cores themselves.
  [[nodiscard]] bool runs_side_by_side() const { return engine_ == Engine::kFast && !search_.windows; }

  Result<> find_edge() {
    while (const std::optional<double> scale = next_scale(trials_, search_.limits, search_.load.scales)) {
      if (threads_() == 0) break;
      if (!tried_ahead_.contains(*scale)) try_ahead(*scale);
      HELIO_TRY(add(*scale));
    }
    return {};
  }

  // Spare cores try the loads that may come next. Only those that the search then asks for count, so the
  // answer does not depend on the cores.
  void try_ahead(double scale) {
    const bool is_near = is_ragged() && closes_in(trials_, scale);
    // A trial gains a little from a second core, but less than a round of trials that is saved.
    const std::size_t most = runs_side_by_side() ? threads_() / (is_near ? 1 : 2) : 1;
    std::vector<double> likely = likely_next_scales(trials_, scale, search_.limits, search_.load.scales);
    if (is_near) {
      const std::vector<double> below = untried_scales_below(scale, trials_, search_.load.scales);
      likely.insert(likely.begin() + std::min(std::ssize(likely), 2Z), below.begin(), below.end());
    }
    std::vector<double> scales{scale};
    for (const double next : likely) {
      if (scales.size() < most && !tried_ahead_.contains(next) && std::ranges::count(scales, next) == 0)
        scales.push_back(next);
    }
    try_together(scales);
  }

  // A policy may light fewer circuits for lighter pairs, and so drop more. That cannot matter at loads which
  // the fabric carries with no circuits at all. Trials that fail are cheap, as they are stopped early.
  Result<> try_lighter_loads() {
    if (is_long(candidate_.experiment.trace))
      return try_loads(few_lighter_scales(trials_, search_.load.scales));
    CapacityCandidate unplanned = candidate_;
    unplanned.experiment.fabric.planner.policy = Policy::kNone;
    std::vector<double> scales;
    for (int step = 0; const double scale : lighter_scales(trials_.scale(), search_.load.scales)) {
      if (threads_() == 0) break;
      ++step;
      // Near the answer, moving circuits can drop what having none would not.
      if (step >= 10 && step % 5 == 0) {
        trials_.without_circuits.push_back(
            HELIO_TRY(try_scale(search_, unplanned, scale, engine_, threads_())));
        if (trials_.without_circuits.back().carried()) break;
      }
      if (std::ranges::count(trials_.all, scale, &Trial::scale) + std::ranges::count(scales, scale) == 0)
        scales.push_back(scale);
    }
    return try_loads(scales);
  }

  // The slowest flow's time does not rise steadily with the load, as it depends on which flows get circuits.
  // The two engines are ragged at different loads.
  [[nodiscard]] bool is_ragged() const {
    return moves_circuits() && search_.load.flow_share > 0 && search_.limits.most_completion_ms;
  }

  // Those that are still to try if each is carried. The full engine takes one at a time anyway.
  [[nodiscard]] std::vector<double> untried_near_answer() const {
    if (!is_ragged()) return {};
    std::vector<double> scales = untried_scales_below(trials_.scale(), trials_, search_.load.scales);
    if (engine_ == Engine::kFull && !scales.empty()) scales.resize(1);
    return scales;
  }

  // Goes on until the engine in use has judged both sides of the answer, and all loads near a ragged one.
  Result<> confirm_edge() {
    while (threads_() > 0) {
      const std::optional<double> again = take_unconfirmed();
      const std::vector<double> scales = again ? std::vector{*again} : untried_near_answer();
      if (scales.empty()) break;
      HELIO_TRY(try_loads(scales));
      HELIO_TRY(find_edge());
    }
    return {};
  }

  // Removes a trial of the fast engine that the full one must repeat, and returns its scale.
  std::optional<double> take_unconfirmed() {
    const double answer = trials_.scale();
    const double lightest = is_ragged() ? answer * (kLightestPercentNearAnswer - 1) / 100 : answer;
    const auto found = std::ranges::find_if(trials_.all, [&](const Trial& trial) {
      return engine_ == Engine::kFull && trial.engine == Engine::kFast &&
             ((trial.scale >= lightest && trial.scale <= answer) || &trial == trials_.smallest_not_carried());
    });
    if (found == trials_.all.end()) return std::nullopt;
    const double scale = found->scale;
    trials_.all.erase(found);
    return scale;
  }

  // A trial that ended early has not told where it dropped, so the one that sets the limit is played again.
  Result<> find_bottleneck() {
    const Trial* limit = trials_.smallest_not_carried();
    if (limit == nullptr || limit->verdict != Trial::Verdict::kDrops || limit->bottleneck || threads_() == 0)
      return {};
    trials_.all[limit - trials_.all.data()].bottleneck =
        HELIO_TRY(try_scale(search_, candidate_, limit->scale, limit->engine, threads_(), true)).bottleneck;
    return {};
  }

  // A few trials too many share the cores, which is quicker than a round of their own.
  Result<> try_loads(const std::vector<double>& scales) {
    const std::size_t cores = std::max<std::size_t>(threads_(), 1);
    const std::size_t at_once = runs_side_by_side() ? cores : 1;
    for (std::span left = scales; !left.empty() && threads_() > 0; left = left.subspan(1)) {
      if (!tried_ahead_.contains(left.front())) {
        std::vector<double> batch;
        std::ranges::copy_if(left, std::back_inserter(batch),
                             [&](double scale) { return !tried_ahead_.contains(scale); });
        if (batch.size() > at_once * 3 / 2) batch.resize(at_once);
        try_together(batch);
      }
      HELIO_TRY(add(left.front()));
    }
    return {};
  }

  void try_together(std::span<const double> scales) {
    const std::size_t cores_each = threads_() / scales.size();
    std::vector<Result<Trial>> batch(scales.size());
    ThreadPool(batch.size(), 0ns).run(batch.size(), [&](std::size_t index) {
      // The trial that ends the search would otherwise be played twice, to find its bottleneck.
      const bool to_the_end = search_.windows && is_last_step(trials_, scales[index]);
      batch[index] = try_scale(search_, candidate_, scales[index], engine_, cores_each, to_the_end);
    });
    for (std::size_t index = 0; index < batch.size(); ++index)
      tried_ahead_.emplace(scales[index], std::move(batch[index]));
  }

  // Counts a trial that has been made.
  Result<> add(double scale) {
    Result<Trial> trial = std::move(tried_ahead_.extract(scale).mapped());
    trials_.all.push_back(HELIO_TRY(std::move(trial)));
    search_.on_trial(candidate_, trials_);
    return {};
  }

  const CapacitySearch& search_;
  const CapacityCandidate& candidate_;
  std::function<std::size_t()> threads_;
  Engine engine_;
  Trials trials_;
  std::map<double, Result<Trial>> tried_ahead_;
};

}  // namespace

TraceLoad TraceLoad::of(const Trace& trace) {
  Bytes of_flows;
  Bytes largest;
  const auto rows = trace.rows(TorId(0), TorId(trace.tors_named()));
  while (const std::optional<TraceRow> row = rows->next()) {
    if (row->duration == 0s) of_flows += row->bytes;
    largest = std::max(largest, row->bytes);
  }
  Bytes all = trace.bytes();
  double in_a_row = trace.graph() != nullptr ? 1 + static_cast<double>(trace.jobs().size()) : 1;
  for (const JobStep& step : trace.graph() != nullptr ? trace.graph()->steps() : std::span<const JobStep>()) {
    TraceTotals own;
    HELIO_CHECK(trace.graph()->count(step, 0s, own).has_value());
    if (step.row.duration == 0s) of_flows += own.bytes;
    largest = std::max({largest, own.bytes + own.local_bytes, step.row.bytes});
    all += own.local_bytes;
    if (step.row.job == kNoJob) in_a_row += static_cast<double>(own.rows);
  }
  TraceLoad load{
      fraction(of_flows, trace.bytes()), {.least = fraction(Bytes(1), trace.bytes())}, in_a_row, largest};
  load.limit_scales(static_cast<double>(all.value));
  return load;
}

void TraceLoad::limit_scales(double bytes_at_once) {
  scales.most = 0.99 * std::min(fraction(kMaxRowBytes, largest_row),
                                static_cast<double>(kMaxTraceBytes.value) / std::max(bytes_at_once, 1.0));
}

void CapacitySearch::cut_if_long(std::span<const CapacityCandidate> candidates) {
  const auto plays_apart = [](const CapacityCandidate& candidate) {
    const Experiment& experiment = candidate.experiment;
    return fast::check(experiment).has_value() && experiment.notices.empty() && !experiment.from;
  };
  const Trace& trace = candidates.front().experiment.trace;
  if (!is_long(trace) || trace.graph() != nullptr || engine == Engine::kFull || limits.most_completion_ms ||
      load.flow_share > kMostFlowShareInWindows || !std::ranges::all_of(candidates, plays_apart))
    return;
  const Duration length = std::chrono::ceil<std::chrono::minutes>(trace.length() / kMostTraceWindows);
  windows.emplace(trace, std::max(length, kShortestWindow), kWindowWarmUp);
  load.scales.in_windows = true;
  // Only one window at a time has to fit into a trace.
  load.limit_scales(std::ranges::max(windows->busiest_first(), {}, &TraceWindows::Window::bytes).bytes);
}

Result<std::vector<Trials>> CapacitySearch::run(std::span<const CapacityCandidate> candidates) const {
  const std::size_t cores =
      rehearsal.threads == 0 ? usable_cores() : std::min(rehearsal.threads, usable_cores());
  const std::size_t threads = std::clamp<std::size_t>(candidates.size(), 1, cores);
  std::vector<Result<Trials>> outcomes(candidates.size());
  std::atomic<std::size_t> unfinished = candidates.size();  // The last ones get the others' cores.
  std::atomic<bool> given_up = false;
  const auto cores_each = [&] { return given_up ? 0 : cores / std::min(threads, unfinished.load()); };
  ThreadPool(threads, 0ns).run(candidates.size(), [&](std::size_t index) {
    outcomes[index] = CandidateSearch(*this, candidates[index], cores_each).run();
    if (!outcomes[index]) given_up = true;
    --unfinished;
  });
  std::vector<Trials> found;
  found.reserve(outcomes.size());
  for (Result<Trials>& trials : outcomes) found.push_back(HELIO_TRY(std::move(trials)));
  return found;
}

}  // namespace heliostat
