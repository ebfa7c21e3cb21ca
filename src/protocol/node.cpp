#include "protocol/node.h"

namespace heliostat {

std::uint64_t Site::unreachable_pairs(std::span<const NodeId> down) const {
  Outages outages{IdVector<SpineId, bool>(fabric.spine_count()), IdVector<TorId, bool>(fabric.tors)};
  for (const NodeId node : down) {
    if (node.role == Role::kSwitch) outages.spines[SpineId(node.index)] = true;
    if (node.role != Role::kTor) continue;
    for (const TorId tor : layout.tors_of(HostId(node.index))) outages.tors[tor] = true;
  }
  return topology.unreachable_pairs(outages);
}

std::uint64_t Site::pairs_cut_off_by(const DrainSet& drains, const Outages& failures) const {
  Outages outages = failures.with(fabric, drains);
  const std::uint64_t among_others = topology.unreachable_pairs(outages);
  const bool drains_tors =
      std::erase_if(outages.drains.parts, [](const Drain& part) { return !part.spine; }) > 0;
  return drains_tors ? std::max(among_others, topology.unreachable_pairs(outages)) : among_others;
}

}  // namespace heliostat
