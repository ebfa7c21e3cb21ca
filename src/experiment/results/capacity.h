// How much of a trace's traffic a fabric carries, and the rehearsals that showed it.
#pragma once

#include <optional>
#include <vector>

#include "experiment/results/summary.h"

namespace heliostat {

// What it takes for a load to count as carried.
struct CapacityLimits {
  double most_dropped_share = 1e-4;
  std::optional<double> most_completion_ms;  // Of any flow with no duration.
};

// One rehearsal of a multiple of the trace.
struct Trial {
  enum class Verdict : std::uint8_t { kCarried, kDrops, kSlowFlows };

  double scale = 0;
  Verdict verdict = Verdict::kCarried;
  double dropped_share = 0;  // If it was stopped, of the bytes accepted until then.
  Json summary;              // Null if it was stopped once the verdict was certain.

  [[nodiscard]] bool carried() const { return verdict == Verdict::kCarried; }
  // Empty if there were no flows, or some had not finished.
  [[nodiscard]] std::optional<double> slowest_flow_ms() const {
    if (summary.is_null() || summary.at("flows").at("max_ms").is_null()) return std::nullopt;
    return summary.at("flows").at("max_ms").get<double>();
  }
};

// Each trial lies above all earlier ones that were carried, and below all that were not.
struct Trials {
  std::vector<Trial> all;

  // Null if there is none.
  [[nodiscard]] const Trial* largest_carried() const { return latest(true); }
  [[nodiscard]] const Trial* smallest_not_carried() const { return latest(false); }
  [[nodiscard]] double scale() const { return largest_carried() != nullptr ? largest_carried()->scale : 0; }

 private:
  [[nodiscard]] const Trial* latest(bool carried) const {
    const auto found = std::ranges::find(all.rbegin(), all.rend(), carried, &Trial::carried);
    return found == all.rend() ? nullptr : &*found;
  }
};

}  // namespace heliostat
