#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/units.h"

namespace heliostat {

// The idle stretches that a rehearsal leaves out. Inputs and results are in trace time. The nodes' clocks
// count played time, which lacks those stretches. Both count from the start of the trace.
class IdleCuts {
 public:
  struct Cut {
    Duration played_at{};
    Duration skipped{};  // By this cut and all before it.
  };

  // In order of time. `from` is in trace time.
  void add(Duration from, Duration length) { cuts_.push_back({from - skipped(), skipped() + length}); }

  // `at` must not lie within a cut.
  [[nodiscard]] Duration played(Duration at) const {
    return at - skipped_by(at, [](const Cut& cut) { return cut.played_at + cut.skipped; });
  }
  [[nodiscard]] Duration traced(Duration played) const {
    return played + skipped_by(played, &Cut::played_at);
  }

  [[nodiscard]] Duration skipped() const { return cuts_.empty() ? 0s : cuts_.back().skipped; }
  [[nodiscard]] std::span<const Cut> all() const { return cuts_; }

 private:
  [[nodiscard]] Duration skipped_by(Duration at, auto end_of) const {
    const auto later = std::ranges::upper_bound(cuts_, at, {}, end_of);
    return later == cuts_.begin() ? 0s : std::prev(later)->skipped;
  }

  std::vector<Cut> cuts_;
};

}  // namespace heliostat
