#include "protocol/final_ports.h"

#include <algorithm>

namespace heliostat {

void FinalPorts::add(const ScheduleStep& step) {
  for (const Change& change : step.stage.changes) {
    auto found = spines_.find(change.spine);
    if (found == spines_.end())
      found = spines_.emplace(change.spine, Spine{Matching(tors_), std::vector<bool>(tors_)}).first;
    Spine& spine = found->second;
    const Change other = duplex_ ? other_half(spine.matching, change).value_or(change) : change;
    for (const Change& half : {change, other}) {
      spine.matching.connect(half.src, half.dst);
      spine.named[half.src.value] = true;
    }
  }
}

std::vector<Change> FinalPorts::list() const {
  std::vector<Change> ports;
  for (const auto& [id, spine] : spines_) {
    for (const TorId src : spine.matching.tors()) {
      if (spine.named[src.value]) ports.push_back({id, src, spine.matching.dst_of(src)});
    }
  }
  return ports;
}

std::vector<Change> final_ports(const Schedule& schedule) {
  std::size_t tors = 0;
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes)
      tors = std::max<std::size_t>(
          {tors, change.src.value + 1U, change.dst == kNoTor ? 0U : change.dst.value + 1U});
  }
  FinalPorts ports(tors);
  for (const ScheduleStep& step : schedule.steps) ports.add(step);
  return ports.list();
}

}  // namespace heliostat
