#include "control/controller/cluster/revocation_watch.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace heliostat {

void RevocationWatch::advance(Time now, const Keyring& keyring) {
  constexpr Duration kTimeToStore = 200ms;
  const Time latest = keyring.revoked.empty() ? Time() : keyring.revoked.back().at;
  if (std::exchange(latest_, latest) != latest) patient_until_ = now + kTimeToStore;
}

std::vector<NodeId> RevocationWatch::lacking() const {
  std::vector<NodeId> nodes;
  if (!needed_ || latest_ == Time()) return nodes;
  for (const SpineId spine : site_.fabric.spines(SpineKind::kDemandAware)) nodes.push_back(node_of(spine));
  for (std::uint32_t index = 0; index < site_.layout.collectors; ++index)
    nodes.push_back({Role::kCollector, index});
  std::erase_if(nodes, [&](NodeId node) {
    const auto said = stored_.find(node);
    return said != stored_.end() && (said->second.logged == latest_ || said->second.heard == latest_);
  });
  return nodes;
}

bool RevocationWatch::all_stored(Time now) const {
  const std::vector<NodeId> nodes = lacking();
  if (nodes.empty() || now < patient_until_) return nodes.empty();
  const std::size_t switches = site_.fabric.demand_aware.spines;
  if (switches == 0) return nodes.size() < site_.layout.collectors;
  return std::cmp_less_equal(2 * std::ranges::count(nodes, Role::kSwitch, &NodeId::role), switches);
}

std::string RevocationWatch::why_waiting(Time now) const {
  constexpr std::size_t kMostNamed = 8;
  if (now < patient_until_ || all_stored(now)) return "";
  std::vector<std::string> names;
  for (const NodeId node : lacking()) names.push_back(node.name());
  names.resize(std::min(names.size(), kMostNamed));
  return fmt::format(
      "too few other processes have stored the last revocation, so it would be lost with the replicas' "
      "disks. See "
      "that these run, and can write to their data folders: {}",
      fmt::join(names, ", "));
}

}  // namespace heliostat
