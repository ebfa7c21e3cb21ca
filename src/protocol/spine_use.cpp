#include "protocol/spine_use.h"

#include <map>

#include "fabric/matching.h"

namespace heliostat {

std::vector<SpineUse> spines_used_by(const Schedule& schedule) {
  const auto changes = [&] {
    return schedule.steps |
           std::views::transform([](const ScheduleStep& step) -> auto& { return step.stage.changes; }) |
           std::views::join;
  };
  std::size_t tors = 0;
  for (const Change& change : changes())
    tors = std::max<std::size_t>(
        {tors, change.src.value + 1U, change.dst == kNoTor ? 0U : change.dst.value + 1U});
  std::map<SpineId, Matching> outcome;
  for (const Change& change : changes())
    outcome.try_emplace(change.spine, tors).first->second.connect(change.src, change.dst);

  std::vector<SpineUse> uses;
  for (const auto& [spine, matching] : outcome) {
    const auto sends = [&held = matching](TorId src) { return held.dst_of(src) != kNoTor; };
    uses.push_back({spine, std::ranges::any_of(matching.tors(), sends)});
  }
  return uses;
}

}  // namespace heliostat
