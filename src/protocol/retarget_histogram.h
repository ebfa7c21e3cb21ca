#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/units.h"

namespace heliostat {

// Counts retarget times by how far they exceed their floor, `dark`: DemandAwareSpines::shortest_dark().
struct RetargetHistogram {
  // The most that a time in each bucket exceeds it by. One more bucket takes the rest.
  static constexpr auto kExcess =
      std::to_array<Duration>({0us,  500us, 1ms,  1500us, 2ms,  2500us, 3ms,   4ms,   5ms,   6ms, 8ms, 10ms,
                               15ms, 20ms,  30ms, 50ms,   75ms, 100ms,  150ms, 250ms, 500ms, 1s,  5s});

  std::array<std::uint64_t, kExcess.size() + 1> counts{};

  void add(Duration time, Duration dark) {
    ++counts[std::ranges::lower_bound(kExcess, time - dark) - kExcess.begin()];
  }
  [[nodiscard]] std::uint64_t count() const;
  // Takes a bucket's times to be evenly spread, and the last's to be at its lower end. Empty if there are
  // none.
  [[nodiscard]] std::optional<Duration> quantile(double share, Duration dark) const;
};

}  // namespace heliostat
