#include "experiment/results/conduct/outage_watch.h"

#include <algorithm>

namespace heliostat {

OutageWatch::OutageWatch(const Site& site) : site_(site), hosts_(site.layout.hosts) {}

void OutageWatch::take(HostId host, Time as_of, const HostRecord& record) {
  const Host before = std::exchange(hosts_[host], {as_of});
  if (record.unusable_spines.size() < site_.switches().size())
    hosts_[host].reaches_some_since = std::min(before.reaches_some_since, as_of);
  for (const SpineId spine : record.unusable_spines) {
    const auto since = before.unusable_since.find(spine);
    hosts_[host].unusable_since[spine] = since != before.unusable_since.end() ? since->second : as_of;
  }
}

bool OutageWatch::shunned(NodeId node, Duration least, const std::function<bool(NodeId)>& is_down) const {
  if (node.role != Role::kSwitch) return false;
  std::int64_t lead = 0;  // Of those that shun it, over those that do not.
  for (const HostId id : hosts_.ids()) {
    if (is_down(node_of(id))) continue;
    const Host& host = hosts_[id];
    const auto since = host.unusable_since.find(SpineId(node.index));
    lead += since != host.unusable_since.end() && host.as_of - since->second >= least ? 1 : -1;
  }
  return lead > 0;
}

void OutageWatch::note(const std::set<NodeId>& down) {
  std::vector<BrokenLinks::Run> links;
  for (const HostId id : hosts_.ids()) {
    const Host& host = hosts_[id];
    const Time settled = host.as_of - site_.fabric.control.heartbeat();
    // A host that reaches no spine is itself away, and so is one whose links are just coming back.
    if (host.reaches_some_since > settled || down.contains(node_of(id))) continue;
    for (const auto& [spine, since] : host.unusable_since) {
      if (since <= settled && !down.contains(node_of(spine)))
        links.push_back({spine, site_.layout.first_tor(id), site_.layout.end_tor(id)});
    }
  }
  seen_.emplace(std::vector(down.begin(), down.end()), std::move(links));
}

std::uint64_t OutageWatch::most_unreachable_pairs() const {
  std::uint64_t most = 0;
  for (const auto& [down, runs] : seen_) {
    BrokenLinks links;
    for (const BrokenLinks::Run& run : runs) links.add(run);
    most = std::max(most, site_.unreachable_pairs(down, links));
  }
  return most;
}

}  // namespace heliostat
