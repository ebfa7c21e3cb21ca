#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>

#include "protocol/node.h"

namespace heliostat {

// Counts how long something in the control loop takes, for a metric.
class SpanHistogram {
 public:
  void add(Duration span) {
    ++counts_[std::ranges::lower_bound(kBounds, span) - kBounds.begin()];
    sum_ += span;
  }

  [[nodiscard]] Duration sum() const { return sum_; }
  [[nodiscard]] std::uint64_t count() const { return std::reduce(counts_.begin(), counts_.end()); }

  // The views are of static text.
  [[nodiscard]] Metric metric(std::string_view name, std::string_view help) const {
    using Seconds = std::chrono::duration<double>;
    Metric made{Metric::Kind::kHistogram, name, help, Seconds(sum_).count()};
    for (std::size_t i = 0; i < kBounds.size(); ++i)
      made.buckets.emplace_back(Seconds(kBounds[i]).count(), counts_[i]);
    made.buckets.emplace_back(std::numeric_limits<double>::infinity(), counts_.back());
    return made;
  }

 private:
  static constexpr auto kBounds = std::to_array<Duration>(
      {100us, 250us, 500us, 1ms, 2ms, 4ms, 8ms, 12ms, 16ms, 32ms, 64ms, 128ms, 256ms, 1s});

  std::array<std::uint64_t, kBounds.size() + 1> counts_{};
  Duration sum_{};
};

}  // namespace heliostat
