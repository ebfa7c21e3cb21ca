#include "experiment/results/conduct/outage_watch.h"

#include <algorithm>

namespace heliostat {

OutageWatch::OutageWatch(const Site& site) : site_(site), unusable_(site.layout.hosts) {}

bool OutageWatch::shunned(NodeId node) const {
  if (node.role != Role::kSwitch) return false;
  const auto names_it = [&](const auto& spines) {
    return std::ranges::count(spines, SpineId(node.index)) > 0;
  };
  return 2 * std::ranges::count_if(unusable_, names_it) > std::ssize(unusable_);
}

std::uint64_t OutageWatch::most_unreachable_pairs() const {
  std::uint64_t most = 0;
  for (const std::vector<NodeId>& down : seen_) most = std::max(most, site_.unreachable_pairs(down));
  return most;
}

}  // namespace heliostat
