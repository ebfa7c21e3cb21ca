#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <limits>
#include <utility>
#include <vector>

#include "experiment/results/summary.h"

namespace heliostat {

// Exact percentiles of times in whole microseconds. Memory grows with the number of distinct values only.
class Distribution {
 public:
  static constexpr std::int64_t kInfinite = std::numeric_limits<std::int64_t>::max();

  void add(std::int64_t us, std::int64_t times = 1) {
    counts_[us] += times;
    count_ += times;
  }

  void add(const Distribution& other) {
    for (const auto& [us, times] : other.counts_) add(us, times);
  }

  [[nodiscard]] std::int64_t count() const { return count_; }
  [[nodiscard]] std::int64_t count_below(std::int64_t us) const;
  // By nearest rank, in milliseconds to two places; null where infinite or if there are no values. The
  // shares must rise.
  [[nodiscard]] Json percentiles_ms(const std::vector<double>& shares) const;
  // The count, p50, p99 and maximum.
  [[nodiscard]] Json digest() const;

 private:
  boost::unordered_flat_map<std::int64_t, std::int64_t> counts_;
  std::int64_t count_ = 0;
};

// The nearest number with that many decimal places.
double rounded(double value, int places);

// To five places, or null if `whole` is zero.
Json ratio(__int128 part, __int128 whole);

}  // namespace heliostat
