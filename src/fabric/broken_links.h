#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"

namespace heliostat {

// The ports that are broken, each way, on spines and ToRs that otherwise work.
class BrokenLinks {
 public:
  // The ports of consecutive ToRs, as a host's are.
  struct Run {
    SpineId spine;
    TorId first;
    TorId end;

    friend auto operator<=>(const Run&, const Run&) = default;
  };

  // Runs must not overlap.
  void add(Run run) {
    const auto after = std::ranges::upper_bound(runs_, run);
    if (after != runs_.begin() && after[-1].spine == run.spine && after[-1].end == run.first) {
      after[-1].end = run.end;
    } else {
      runs_.insert(after, run);
    }
  }

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::span<const Run> on(SpineId spine) const {
    return std::ranges::equal_range(runs_, spine, {}, &Run::spine);
  }
  [[nodiscard]] bool has(SpineId spine, TorId tor) const {
    if (empty()) return false;
    const std::span<const Run> runs = on(spine);
    const auto run = std::ranges::upper_bound(runs, tor, {}, &Run::end);
    return run != runs.end() && run->first <= tor;
  }

  friend bool operator==(const BrokenLinks&, const BrokenLinks&) = default;

 private:
  std::vector<Run> runs_;  // Sorted.
};

}  // namespace heliostat
