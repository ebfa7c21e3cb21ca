#include "experiment/sim/windowed_trial.h"

#include <atomic>

#include "base/thread_pool.h"

namespace heliostat {
namespace {

using TraceWindow = TraceWindows::Window;

// Of the allowance. A window near the answer stays below this, and so can tell where it dropped.
constexpr double kFarTooMuch = 2;

class WindowedTrial {
 public:
  WindowedTrial(const CapacitySearch& search, const CapacityCandidate& candidate, double scale,
                bool to_the_end)
      : search_(search),
        candidate_(candidate),
        cut_(search.windows.value()),
        windows_(cut_.busiest_first()),
        scale_(scale),
        offered_(static_cast<double>(candidate.experiment.trace.bytes().value) * scale),
        allowance_(offered_ * search.limits.most_dropped_share),
        to_the_end_(to_the_end),
        dropped_(windows_.size()),
        outcomes_(windows_.size()) {}

  Result<Trial> run(std::size_t threads) {
    const std::size_t workers = std::clamp<std::size_t>(threads, 1, windows_.size());
    std::atomic<std::size_t> next = 0;
    ThreadPool(workers, 0ns).run(workers, [&](std::size_t /*worker*/) {
      for (std::size_t index = next++; index < windows_.size() && counts(index); index = next++) {
        outcomes_[index] = play(index, std::max<std::size_t>(threads / workers, 1));
        // An error ends the trial as drops would.
        if (!outcomes_[index]) dropped_[index] = std::numeric_limits<double>::infinity();
      }
    });
    return conclude();
  }

 private:
  struct Outcome {
    Json summary;
    std::optional<Bottleneck> bottleneck;
  };

  // Drops only rise, so a window that has ceased to count will not count in the end either.
  [[nodiscard]] bool counts(std::size_t index) const {
    double before = 0;
    for (const std::atomic<double>& dropped : std::span(dropped_).first(index)) before += dropped;
    return before <= allowance_;
  }

  Result<Outcome> play(std::size_t index, std::size_t threads) {
    const TraceWindow& window = windows_[index];
    Experiment experiment = candidate_.experiment;
    experiment.trace = HELIO_TRY(cut_.rows_of(window, scale_, experiment.fabric.tors));
    experiment.returns_charts = true;
    const Duration warm_up = window.from - window.played_from;
    Bytes in_warm_up;
    const auto note = [&](Bytes dropped) {
      dropped_[index] = static_cast<double>((dropped - in_warm_up).value);
    };

    RehearsalOptions options = search_.rehearsal;
    options.engine = Engine::kFast;
    options.threads = threads;
    options.name = fmt::format("{} at {} times, from {} s", candidate_.name, scale_, window.from / 1s);
    options.stop_when = [&](Duration elapsed, const ByteTotals& totals) {
      if (elapsed <= warm_up) in_warm_up = totals.all_dropped();
      note(totals.all_dropped());
      // Only flows can be left so late, and they are never dropped.
      const bool overdue = elapsed > window.until - window.played_from + kCountingSlack &&
                           totals.all_delivered() + totals.all_dropped() < experiment.trace.bytes() &&
                           search_.load.flow_share > 0;
      return overdue || !counts(index) || (!to_the_end_ && dropped_[index] > kFarTooMuch * allowance_);
    };
    Outcome outcome{HELIO_TRY(rehearse(experiment, options))};
    if (outcome.summary.is_null()) return outcome;
    if (const Result<> kept = check_promises(outcome.summary); !kept)
      return failed("{}: {}", options.name, kept.error().message);
    note(Bytes(dropped_bytes(outcome.summary)));
    outcome.bottleneck = take_bottleneck(outcome.summary, warm_up);
    return outcome;
  }

  Result<Trial> conclude() {
    double all = 0;
    std::size_t worst = 0;
    for (std::size_t index = 0; index < windows_.size() && all <= allowance_; ++index) {
      if (!outcomes_[index]) return std::unexpected(outcomes_[index].error());
      all += dropped_[index];
      if (dropped_[index] > dropped_[worst]) worst = index;
    }
    auto& [summary, bottleneck] = *outcomes_[worst];
    if (bottleneck && all > 0) {
      bottleneck->from += windows_[worst].played_from;
      bottleneck->until += windows_[worst].played_from;
      bottleneck->share *= dropped_[worst] / all;
    }
    return Trial{.scale = scale_,
                 .verdict = all > allowance_ ? Trial::Verdict::kDrops : Trial::Verdict::kCarried,
                 .dropped_share = all / offered_,
                 .summary = std::move(summary),
                 .engine = Engine::kFast,
                 .bottleneck = std::move(bottleneck)};
  }

  const CapacitySearch& search_;
  const CapacityCandidate& candidate_;
  const TraceWindows& cut_;
  std::span<const TraceWindow> windows_;
  double scale_;
  // In bytes. A multiple of the whole trace may have more than an integer holds.
  double offered_;
  double allowance_;
  bool to_the_end_;
  std::vector<std::atomic<double>> dropped_;  // By each window so far, after its warm-up.
  std::vector<Result<Outcome>> outcomes_;
};

}  // namespace

Result<Trial> try_in_windows(const CapacitySearch& search, const CapacityCandidate& candidate, double scale,
                             std::size_t threads, bool to_the_end) {
  return WindowedTrial(search, candidate, scale, to_the_end).run(threads);
}

}  // namespace heliostat
