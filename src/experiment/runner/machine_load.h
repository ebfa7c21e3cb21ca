#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "formats/text/json_text.h"

namespace heliostat {

// What became of some cores' time between the first sample and the last, by the kernel's counts. It covers
// all programs on them.
class MachineLoad {
 public:
  explicit MachineLoad(std::vector<int> cores) : cores_(std::move(cores)) {}

  void sample(Time now);
  // The field `machine` of summary.json. Null if too little time has been sampled.
  [[nodiscard]] Json summarise() const;

 private:
  struct Sample {
    Time at;
    std::int64_t busy = 0;  // These three are in clock ticks, and add up to all the time.
    std::int64_t idle = 0;
    std::int64_t lost = 0;
  };

  std::vector<int> cores_;
  std::optional<Sample> first_;
  Sample last_;
};

}  // namespace heliostat
