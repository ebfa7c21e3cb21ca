// The answer of `heliostat capacity`, for programs, terminals and browsers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "experiment/results/capacity.h"
#include "fabric/cost.h"

namespace heliostat {

struct CapacityReport {
  struct Entry {
    std::string name;
    std::string series;  // The policy and fabric, which the entries of one sweep share.
    std::string value;   // Of the swept setting.
    Trials trials;
    FabricCost cost;
  };

  struct Windows {
    std::size_t count = 0;
    Duration length{};
    Duration warm_up{};

    [[nodiscard]] std::string describe() const;
  };

  std::string subject;  // Names the trace and the fabrics.
  CapacityLimits limits;
  bool times_jobs = false;         // The limit on completion is for jobs too.
  double flow_share = 0;           // Of the trace's bytes, those in rows with no duration.
  std::string swept_key;           // Empty if nothing was swept.
  std::optional<Windows> windows;  // If the trace was cut.
  std::vector<Entry> entries;
  std::vector<std::string> warnings;

  [[nodiscard]] Json to_json() const;
  [[nodiscard]] std::string describe() const;
  [[nodiscard]] std::string page() const;
};

// As in "2.5 times drops too much".
std::string describe_last_trial(const Trials& trials);

}  // namespace heliostat
