#pragma once

#include <vector>

#include "base/units.h"
#include "experiment/results/score/pair_timeline.h"

namespace heliostat {

// Where and when the score was earned, in a size that depends on neither the trace nor the fabric.
class ScoreCharts {
 public:
  ScoreCharts(std::size_t tors, Duration length);

  void add_traffic(TorId src, TorId dst, const PairTimeline& pair);
  void add_need(TorId src, TorId dst, const ScoredNeed& need);
  void add(const ScoreCharts& other);

  // The members "heat", "waits" and "worst_pairs" of charts.json.
  [[nodiscard]] Json to_json() const;

 private:
  struct Cell {
    Microbits offered = 0;
    Microbits direct = 0;
  };
  struct Waits {
    std::int64_t met = 0;
    std::int64_t never_met = 0;
    std::int64_t total_us = 0;
    std::int64_t longest_us = 0;
  };
  struct Miss {
    TorId src;
    TorId dst;
    ScoredNeed need;
  };

  void rank(const Miss& miss);
  [[nodiscard]] Json heat() const;
  [[nodiscard]] Json waits() const;
  [[nodiscard]] Json worst_pairs() const;

  std::size_t tors_;
  std::size_t tors_per_cell_;
  std::size_t side_;
  std::vector<Cell> cells_;  // By source, then destination.
  std::int64_t bin_us_;
  std::vector<Waits> waits_;  // By onset.
  std::vector<Miss> worst_;   // Most missed first.
};

}  // namespace heliostat
