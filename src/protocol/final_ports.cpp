#include "protocol/final_ports.h"

#include <map>
#include <ranges>

#include "fabric/matching.h"

namespace heliostat {

std::vector<Change> final_ports(const Schedule& schedule) {
  const auto changes = [&] {
    return schedule.steps |
           std::views::transform([](const ScheduleStep& step) -> auto& { return step.stage.changes; }) |
           std::views::join;
  };
  std::size_t tors = 0;
  for (const Change& change : changes())
    tors = std::max<std::size_t>(
        {tors, change.src.value + 1U, change.dst == kNoTor ? 0U : change.dst.value + 1U});
  struct Spine {
    Matching matching;
    std::vector<bool> named;
  };
  std::map<SpineId, Spine> spines;
  for (const Change& change : changes()) {
    auto found = spines.find(change.spine);
    if (found == spines.end())
      found = spines.emplace(change.spine, Spine{Matching(tors), std::vector<bool>(tors)}).first;
    found->second.matching.connect(change.src, change.dst);
    found->second.named[change.src.value] = true;
  }

  std::vector<Change> ports;
  for (const auto& [id, spine] : spines) {
    for (const TorId src : spine.matching.tors()) {
      if (spine.named[src.value]) ports.push_back({id, src, spine.matching.dst_of(src)});
    }
  }
  return ports;
}

}  // namespace heliostat
