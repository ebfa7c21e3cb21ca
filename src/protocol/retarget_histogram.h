#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/units.h"

namespace heliostat {

// Counts retarget times around their floor, `dark`: DemandAwareSpines::shortest_dark().
struct RetargetHistogram {
  // The first buckets end at so many 64ths of the floor. The very first takes circuits that were lit already,
  // and only one that was lit on a guess falls in the others.
  static constexpr auto kEarly = std::to_array<int>({0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 40, 48, 56});
  // The others end so far beyond it. One more bucket takes the rest.
  static constexpr auto kExcess = std::to_array<Duration>(
      {0us,    500us, 1ms,  1500us, 2ms,  2500us, 3ms,   4ms,   5ms,   6ms,   8ms,   10ms,
       15ms,   20ms,  30ms, 50ms,   75ms, 100ms,  150ms, 250ms, 350ms, 500ms, 700ms, 1s,
       1500ms, 2s,    3s,   5s,     7s,   10s,    15s,   20s,   30s,   1min});
  static constexpr std::size_t kBounds = kEarly.size() + kExcess.size();

  std::array<std::uint64_t, kBounds + 1> counts{};
  std::uint64_t never_met = 0;  // These rank after every time.

  // The longest time in a bucket.
  static constexpr Duration bound(std::size_t bucket, Duration dark) {
    return bucket < kEarly.size() ? dark * kEarly[bucket] / 64 : dark + kExcess[bucket - kEarly.size()];
  }
  void add(Duration time, Duration dark) {
    std::size_t bucket = time >= dark ? kEarly.size() : 0;
    while (bucket < kBounds && time > bound(bucket, dark)) ++bucket;
    ++counts[bucket];
  }
  [[nodiscard]] std::uint64_t count() const;  // Those never met too.
  // Takes a bucket's times to be evenly spread. Empty if there are none, or it lies beyond the last bound.
  [[nodiscard]] std::optional<Duration> quantile(double share, Duration dark) const;
};

}  // namespace heliostat
