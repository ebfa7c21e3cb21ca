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
    Duration skipped{};   // By this cut and all before it.
    bool at_rest = true;  // No traffic, however light, comes shortly before it.
  };

  // In order of time. `from` is in trace time.
  void add(Duration from, Duration length, bool at_rest = true) {
    cuts_.push_back({from - skipped(), skipped() + length, at_rest});
  }

  // The cuts rely on no circuit being lit between these times of the trace. In order, and after those cuts.
  void expect_no_circuits(Duration from, Duration until) { unlit_.emplace_back(played(from), played(until)); }

  [[nodiscard]] bool allows_circuit_at(Duration played) const {
    const auto next = std::ranges::upper_bound(unlit_, played, {}, &std::pair<Duration, Duration>::second);
    return next == unlit_.end() || played < next->first;
  }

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
  std::vector<std::pair<Duration, Duration>> unlit_;  // In played time.
};

}  // namespace heliostat
