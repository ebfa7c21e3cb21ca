#include "experiment/sim/windowed_trial.h"

#include <atomic>
#include <limits>

#include "base/thread_pool.h"

namespace heliostat {
namespace {

using TraceWindow = TraceWindows::Window;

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
        ends_beyond_(to_the_end ? std::numeric_limits<double>::max() : allowance_),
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
    std::shared_ptr<DropLog> drops;  // If the trial goes to the end.
  };

  // Drops only rise, so a window that has ceased to count will not count in the end either.
  [[nodiscard]] bool counts(std::size_t index) const {
    double before = 0;
    for (const std::atomic<double>& dropped : std::span(dropped_).first(index)) before += dropped;
    return before <= ends_beyond_;
  }

  Result<Outcome> play(std::size_t index, std::size_t threads) {
    const TraceWindow& window = windows_[index];
    Experiment experiment = candidate_.experiment;
    experiment.trace = HELIO_TRY(cut_.rows_of(window, scale_, experiment.fabric.tors));
    experiment.warm_up = window.from - window.played_from;
    if (to_the_end_) experiment.drops = std::make_shared<DropLog>();
    Bytes in_warm_up;
    const auto note = [&](Bytes dropped) {
      dropped_[index] = static_cast<double>((dropped - in_warm_up).value);
    };

    RehearsalOptions options = search_.rehearsal;
    options.engine = Engine::kFast;
    options.threads = threads;
    options.name = fmt::format("{} at {} times, from {} s", candidate_.name, scale_, window.from / 1s);
    options.stop_when = [&](Duration elapsed, const ByteTotals& totals) {
      if (elapsed <= experiment.warm_up) in_warm_up = totals.all_dropped();
      note(totals.all_dropped());
      // Only flows can be left so late, and they are never dropped.
      const bool overdue = elapsed > window.until - window.played_from + kCountingSlack &&
                           totals.all_delivered() + totals.all_dropped() < experiment.trace.bytes() &&
                           search_.load.flow_share > 0;
      return overdue || !counts(index) || dropped_[index] > ends_beyond_;
    };
    Outcome outcome{HELIO_TRY(rehearse(experiment, options)), experiment.drops};
    if (outcome.summary.is_null()) return outcome;
    if (const Result<> kept = check_promises(outcome.summary); !kept)
      return failed("{}: {}", options.name, kept.error().message);
    note(Bytes(dropped_bytes(outcome.summary)));
    return outcome;
  }

  Result<Trial> conclude() {
    double all = 0;
    std::size_t worst = 0;
    DropLog drops;
    for (std::size_t index = 0; index < windows_.size() && all <= ends_beyond_; ++index) {
      if (!outcomes_[index]) return std::unexpected(outcomes_[index].error());
      all += dropped_[index];
      if (dropped_[index] > dropped_[worst]) worst = index;
      if (to_the_end_) drops.add(*outcomes_[index]->drops, windows_[index].played_from);
    }
    return Trial{.scale = scale_,
                 .verdict = all > allowance_ ? Trial::Verdict::kDrops : Trial::Verdict::kCarried,
                 .dropped_share = all / offered_,
                 .summary = std::move(outcomes_[worst]->summary),
                 .engine = Engine::kFast,
                 .bottleneck = bottleneck_of(std::move(drops))};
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
  double ends_beyond_;                        // More dropped bytes than this end the trial.
  std::vector<std::atomic<double>> dropped_;  // By each window so far, after its warm-up.
  std::vector<Result<Outcome>> outcomes_;
};

}  // namespace

Result<Trial> try_in_windows(const CapacitySearch& search, const CapacityCandidate& candidate, double scale,
                             std::size_t threads, bool to_the_end) {
  return WindowedTrial(search, candidate, scale, to_the_end).run(threads);
}

}  // namespace heliostat
