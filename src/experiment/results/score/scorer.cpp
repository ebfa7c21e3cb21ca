#include "experiment/results/score/scorer.h"

#include <cmath>

#include "base/thread_pool.h"
#include "experiment/results/score/port_check.h"
#include "experiment/results/score/sweep.h"
#include "fabric/layout.h"

namespace heliostat {
namespace {

constexpr std::size_t kRowsPerBatch = 1 << 17;
constexpr std::int64_t kReadyWithinUs = 1000;

// Deals circuits to sweeps by their source, a batch at a time. The shards depend on the fabric only, so the
// score does not depend on the threads.
class Scorer {
 public:
  Scorer(const Fabric& fabric, const Trace& trace, const ScoreOptions& options, const SeeRows& see)
      : shards_(Layout::for_one_machine(fabric.tors)),
        threads_(std::min(options.threads, shards_.hosts + kWholeBatchJobs), 0ns),
        dark_us_(whole_us(fabric.demand_aware.shortest_dark())),
        may_hide_fillers_(!options.knows_unneeded && fabric.relays_over_circuits()),
        see_(see),
        ports_(fabric, options.skew),
        tally_(fabric.tors, trace.length()) {
    for (const HostId shard : shards_.all_hosts()) {
      sweeps_.emplace_back(fabric, trace, shards_.first_tor(shard), shards_.end_tor(shard), options);
    }
  }

  void add(const CircuitRow& row) {
    batch_.push_back(row);
    if (batch_.size() == kRowsPerBatch) share_batch(false);
  }

  Score finish() {
    share_batch(true);
    for (const Sweep& sweep : sweeps_) tally_.add(sweep.tally());
    return {measures(), ports_.first_examples(), tally_.detection, need_at_p99(), charts()};
  }

 private:
  static constexpr std::size_t kWholeBatchJobs = 2;

  void share_batch(bool is_last) {
    threads_.run(kWholeBatchJobs + sweeps_.size(), [&](std::size_t job) { do_job(job, is_last); });
    batch_.clear();
  }

  void do_job(std::size_t job, bool is_last) {
    if (job == 0) {
      for (const CircuitRow& row : batch_) ports_.add(row);
      if (is_last) ports_.finish();
    } else if (job == 1) {
      if (see_) see_(batch_);
    } else {
      Sweep& sweep = sweeps_[job - kWholeBatchJobs];
      sweep.add(batch_);
      if (is_last) sweep.finish();
    }
  }

  [[nodiscard]] Distribution waits_of_all_needs() const {
    Distribution all = tally_.waits;
    if (tally_.lit_already > 0) all.add(0, tally_.lit_already);
    return all;
  }

  [[nodiscard]] Json with_start() const {
    Distribution all = waits_of_all_needs();
    all.add(tally_.first_waits);
    const Json times = all.percentiles_ms({0.5, 0.99, 0.999, 1});
    return {
        {"count", all.count()},
        {"never_met", all.count() - all.count_below(Distribution::kInfinite)},
        {"p50_ms", times[0]},
        {"p99_ms", times[1]},
        {"p999_ms", times[2]},
        {"max_ms", times[3]},
        {"ready_share", ratio(all.count_below(kReadyWithinUs + 1), all.count())},
        {"missed_share", ratio(tally_.missed + tally_.first_missed, tally_.wanted + tally_.first_wanted)}};
  }

  [[nodiscard]] std::optional<SlowNeed> need_at_p99() const {
    const Json p99_ms = tally_.waits.percentiles_ms({0.99})[0];
    if (p99_ms.is_null() || tally_.detection_by_wait.empty()) return std::nullopt;
    const std::int64_t p99_us = std::llround(1000 * p99_ms.get<double>());
    const auto [wait_us, detect_us] = *std::ranges::min_element(
        tally_.detection_by_wait, {},
        [&](const auto& each) { return std::pair(std::abs(each.first - p99_us), each.first); });
    return SlowNeed{1us * wait_us, 1us * detect_us};
  }

  [[nodiscard]] Json measures() const {
    const Distribution& waits = tally_.waits;
    const Json percentiles = waits.percentiles_ms({0.5, 0.99, 0.999, 1});
    const Distribution all = waits_of_all_needs();
    const Json of_all = all.percentiles_ms({0.5, 0.99, 0.999, 1});
    return {{"needs_timed", waits.count()},
            {"never_met", waits.count() - waits.count_below(Distribution::kInfinite)},
            {"p50_ms", percentiles[0]},
            {"p99_ms", percentiles[1]},
            {"p999_ms", percentiles[2]},
            {"max_ms", percentiles[3]},
            {"all_needs",
             {{"count", all.count()},
              {"p50_ms", of_all[0]},
              {"p99_ms", of_all[1]},
              {"p999_ms", of_all[2]},
              {"max_ms", of_all[3]}}},
            {"with_start", with_start()},
            {"missed_share", ratio(tally_.missed, tally_.wanted)},
            {"floor_share", ratio(tally_.unavoidable, tally_.wanted)},
            {"direct_share", ratio(tally_.direct, tally_.offered)},
            {"moves_per_need", ratio(tally_.circuits, tally_.needs)},
            {"busy_breaks", ratio(tally_.breaks, tally_.needs)},
            {"early_share", ratio(waits.count_below(dark_us_), waits.count())},
            {"ready_share", ratio(all.count_below(kReadyWithinUs + 1), all.count())},
            {"reactive_share", ratio(tally_.reactive, tally_.wanted)},
            {"impossible", ports_.impossible()},
            {"circuits", tally_.circuits},
            // The trace does not say when a flow with no duration uses a circuit.
            {"circuits_in_vain", tally_.flows > 0 ? Json() : Json(tally_.circuits_in_vain)},
            {"circuits_stale", stale_circuits()}};
  }

  // From the outside, a filler that happens to join a pair which once had a need looks like a stale circuit.
  [[nodiscard]] Json stale_circuits() const {
    const bool in_doubt = tally_.flows > 0 || (may_hide_fillers_ && tally_.circuits_stale > 0);
    return in_doubt ? Json() : Json(tally_.circuits_stale);
  }

  [[nodiscard]] Json charts() const {
    const std::vector<double> shares = {0.001, 0.01,  0.1,   0.2,   0.3,    0.4,   0.5,  0.6,
                                        0.7,   0.8,   0.85,  0.9,   0.93,   0.95,  0.97, 0.98,
                                        0.99,  0.995, 0.998, 0.999, 0.9995, 0.9999};
    Json charts = tally_.charts.to_json();
    charts["percentiles"] = {{"share", shares}, {"ms", waits_of_all_needs().percentiles_ms(shares)}};
    return charts;
  }

  Layout shards_;
  ThreadPool threads_;
  std::int64_t dark_us_;
  bool may_hide_fillers_;
  const SeeRows& see_;
  PortCheck ports_;
  std::vector<Sweep> sweeps_;
  std::vector<CircuitRow> batch_;
  ScoreTally tally_;
};

}  // namespace

Result<Score> score(const Fabric& fabric, const Trace& trace, CircuitSorter& circuits,
                    const ScoreOptions& options, const SeeRows& see) {
  Scorer scorer(fabric, trace, options, see);
  HELIO_TRY(circuits.drain([&](const CircuitRow& row) -> Result<> {
    scorer.add(row);
    return {};
  }));
  return scorer.finish();
}

}  // namespace heliostat
