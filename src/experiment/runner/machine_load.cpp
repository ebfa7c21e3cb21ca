#include "experiment/runner/machine_load.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr Duration kShortestSampling = 200ms;  // The kernel counts in ticks of 10 ms.

}  // namespace

void MachineLoad::sample(Time now) {
  last_ = {now};
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream words(line.substr(3));
    int core = -1;
    std::array<std::int64_t, 8> ticks{};
    words >> core;
    for (std::int64_t& each : ticks) words >> each;
    if (!words || std::ranges::count(cores_, core) == 0) continue;
    const auto [user, nice, system, idle, disk, hard_interrupts, soft_interrupts, stolen] = ticks;
    last_.busy += user + nice + system + hard_interrupts + soft_interrupts;
    last_.idle += idle + disk;
    last_.lost += stolen;
  }
  if (!first_) first_ = last_;
}

Json MachineLoad::summarise() const {
  if (!first_ || last_.at < first_->at + kShortestSampling) return {};
  const std::int64_t busy = last_.busy - first_->busy;
  const std::int64_t lost = last_.lost - first_->lost;
  const std::int64_t all = busy + lost + last_.idle - first_->idle;
  if (all <= 0) return {};
  return {{"cores", cores_.size()}, {"busy_share", ratio(busy, all)}, {"lost_share", ratio(lost, all)}};
}

}  // namespace heliostat
