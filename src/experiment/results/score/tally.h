#pragma once

#include "experiment/results/score/score_charts.h"

namespace heliostat {

// The sums behind a score, for some or all pairs.
struct ScoreTally {
  ScoreTally(std::size_t tors, Duration length) : charts(tors, length) {}

  // A need that is not `timed` counts only toward moves and breaks.
  void add_need(TorId src, TorId dst, const ScoredNeed& need, bool timed);
  void add_traffic(TorId src, TorId dst, const PairTimeline& pair);
  void add(const ScoreTally& other);

  Distribution waits;
  Distribution detection;
  ScoreCharts charts;
  std::int64_t needs = 0;
  std::int64_t lit_already = 0;  // Needs in the window that had no wait to time.
  std::int64_t breaks = 0;
  std::int64_t circuits_in_vain = 0;
  std::int64_t circuits_stale = 0;  // Of those in vain.
  std::int64_t flows = 0;           // Rows with no duration.
  Bits offered = 0;
  Bits direct = 0;
  Bits wanted = 0;
  Bits missed = 0;
  Bits unavoidable = 0;  // Missed even by a controller that reacts at once.
  Bits reactive = 0;     // The same, if no circuit were ever lit already.
};

}  // namespace heliostat
