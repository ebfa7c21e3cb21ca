#pragma once

#include "experiment/results/score/score_charts.h"

namespace heliostat {

// The sums behind a score, for some or all pairs.
struct ScoreTally {
  ScoreTally(std::size_t tors, Duration length) : charts(tors, length) {}

  // A need that is not `timed` counts only toward moves and breaks.
  void add_need(TorId src, TorId dst, const ScoredNeed& need, bool timed);
  // For one that is not timed because it began with the trace.
  void add_first_need(const ScoredNeed& need);
  void add_traffic(TorId src, TorId dst, const PairTimeline& pair);
  void add(const ScoreTally& other);

  Distribution waits;
  Distribution detection;
  // By wait: how much of it the slowest such need took to be seen.
  boost::unordered_flat_map<std::int64_t, std::int64_t> detection_by_wait;
  Distribution first_waits;  // Of the needs of time zero, with 0 for a circuit already lit.
  Microbits first_wanted = 0;
  Microbits first_missed = 0;
  ScoreCharts charts;
  std::int64_t needs = 0;
  std::int64_t lit_already = 0;  // Needs in the window that had no wait to time.
  std::int64_t breaks = 0;
  std::int64_t circuits = 0;  // Lit during the trace, for a pair that is scored.
  std::int64_t circuits_in_vain = 0;
  std::int64_t circuits_stale = 0;  // Of those in vain.
  std::int64_t flows = 0;           // Rows with no duration.
  Microbits offered = 0;
  Microbits direct = 0;
  Microbits wanted = 0;
  Microbits missed = 0;
  Microbits unavoidable = 0;  // Missed even by a controller that reacts at once.
  Microbits reactive = 0;     // The same, if no circuit were ever lit already.

 private:
  void note_detection(std::int64_t wait_us, std::int64_t detect_us);
};

}  // namespace heliostat
