// How much of a trace's traffic a fabric carries, and the rehearsals that showed it.
#pragma once

#include <optional>
#include <vector>

#include "experiment/results/bottleneck.h"
#include "experiment/results/engine.h"
#include "experiment/results/summary.h"

namespace heliostat {

// What it takes for a load to count as carried.
struct CapacityLimits {
  double most_dropped_share = 1e-4;
  std::optional<double> most_completion_ms;  // Of any flow with no duration, and of any job if rows wait.
};

// One rehearsal of a multiple of the trace. If that is cut into windows, the summary is of the window that
// dropped most, or else of the busiest.
struct Trial {
  enum class Verdict : std::uint8_t { kCarried, kDrops, kSlowFlows };

  double scale = 0;
  Verdict verdict = Verdict::kCarried;
  double dropped_share = 0;  // If it was stopped, of the bytes accepted until then.
  Json summary;              // Null if it was stopped once the verdict was certain.
  Engine engine = Engine::kFull;
  std::optional<Bottleneck> bottleneck;  // Only if the whole trace was played, and some was dropped.

  [[nodiscard]] bool carried() const { return verdict == Verdict::kCarried; }
  // Empty if there were no flows, or some had not finished.
  [[nodiscard]] std::optional<double> slowest_flow_ms() const {
    if (summary.is_null() || summary.at("flows").at("max_ms").is_null()) return std::nullopt;
    return summary.at("flows").at("max_ms").get<double>();
  }
  // What the limit on completion applies to.
  [[nodiscard]] std::optional<double> completion_ms() const {
    const std::optional<double> flow = slowest_flow_ms();
    if (!flow || !summary.contains("jobs") || !summary.at("setup").contains("input_digest")) return flow;
    const Json& job = summary.at("jobs").at("max_ms");
    return job.is_null() ? std::nullopt : std::optional(std::max(*flow, job.get<double>()));
  }
};

// In the order in which they were made. A heavier load may be carried where a lighter one is not.
struct Trials {
  std::vector<Trial> all;
  std::vector<Trial> without_circuits;  // Under the policy `none`.

  // Null if there is none.
  [[nodiscard]] const Trial* smallest_not_carried() const {
    const Trial* found = nullptr;
    for (const Trial& trial : all) {
      if (!trial.carried() && (found == nullptr || trial.scale < found->scale)) found = &trial;
    }
    return found;
  }
  [[nodiscard]] const Bottleneck* bottleneck() const {
    const Trial* limit = smallest_not_carried();
    const bool known = limit != nullptr && limit->verdict == Trial::Verdict::kDrops && limit->bottleneck;
    return known ? &*limit->bottleneck : nullptr;
  }
  // Of those that are lighter than all that were not carried.
  [[nodiscard]] const Trial* largest_carried() const { return heaviest_below(smallest_not_carried()); }
  [[nodiscard]] double scale() const { return scale_of(largest_carried()); }
  [[nodiscard]] double heaviest_carried() const { return scale_of(heaviest_below(nullptr)); }
  // Of those that were carried. With no `limit`, of all.
  [[nodiscard]] const Trial* heaviest_below(const Trial* limit) const {
    const Trial* found = nullptr;
    for (const Trial& trial : all) {
      if (trial.carried() && trial.scale > scale_of(found) &&
          (limit == nullptr || trial.scale < limit->scale))
        found = &trial;
    }
    return found;
  }

 private:
  static double scale_of(const Trial* trial) { return trial != nullptr ? trial->scale : 0; }
};

}  // namespace heliostat
