#include "experiment/results/conduct/outage_watch.h"

#include <algorithm>

namespace heliostat {

OutageWatch::OutageWatch(const Site& site)
    : site_(site), hosts_(site.layout.hosts), lost_since_(site.layout.hosts) {}

void OutageWatch::take(Time now, HostId host, Time as_of, const HostRecord& record) {
  const Host before = std::exchange(hosts_[host], {as_of, now});
  if (record.unusable_spines.size() < site_.switches().size())
    hosts_[host].reaches_some_since = std::min(before.reaches_some_since, as_of);
  for (const SpineId spine : record.unusable_spines) {
    const auto since = before.unusable_since.find(spine);
    hosts_[host].unusable_since[spine] = since != before.unusable_since.end() ? since->second : as_of;
  }
}

void OutageWatch::take_events(HostId host, const Record& record, Duration ahead) {
  auto& [boot, since] = lost_since_[host];
  if (std::exchange(boot, record.incarnation) != record.incarnation) since.clear();
  for (const Event& event : record.events) {
    const auto* lost = std::get_if<SpinesLost>(&event);
    if (lost == nullptr) continue;
    for (const SpineId spine : lost->spines) since.try_emplace(spine, lost->at);
    std::erase_if(since, [&](const auto& entry) {
      if (std::ranges::count(lost->spines, entry.first) > 0) return false;
      // As in a record, a loss counts once it has lasted for more than a moment.
      const Time settled = entry.second + site_.fabric.control.heartbeat();
      if (settled < lost->at) losses_.push_back({entry.first, settled - ahead, lost->at - ahead});
      return true;
    });
  }
}

// Each largest set of switches that most hosts could not use at one time.
std::set<std::vector<NodeId>> OutageWatch::switches_lost_together() const {
  std::vector<std::tuple<Time, int, SpineId>> steps;
  for (const Loss& loss : losses_) {
    steps.emplace_back(loss.from, 1, loss.spine);
    steps.emplace_back(loss.until, -1, loss.spine);
  }
  std::ranges::sort(steps);
  std::set<std::vector<NodeId>> sets;
  std::map<SpineId, std::int64_t> hosts_without;
  bool growing = false;
  for (const auto& [at, step, spine] : steps) {
    if (std::exchange(growing, step > 0) && step < 0) {
      std::vector<NodeId> down;
      for (const auto& [each, hosts] : hosts_without) {
        if (2 * hosts > std::ssize(hosts_)) down.push_back(node_of(each));
      }
      if (!down.empty()) sets.insert(std::move(down));
    }
    hosts_without[spine] += step;
  }
  return sets;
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

// A switch that is silent for longer has failed.
bool OutageWatch::awaits(const Host& host, Time unusable_since) const {
  return unusable_since < host.reaches_some_since && host.reaches_some_since <= host.as_of &&
         host.as_of < host.reaches_some_since + site_.fabric.control.quiet_after;
}

std::set<SpineId> OutageWatch::awaited_spines() const {
  std::set<SpineId> spines;
  for (const Host& host : hosts_) {
    for (const auto& [spine, since] : host.unusable_since) {
      if (awaits(host, since)) spines.insert(spine);
    }
  }
  return spines;
}

void OutageWatch::note(const std::set<NodeId>& down) {
  std::vector<BrokenLinks::Run> links;
  for (const HostId id : hosts_.ids()) {
    const Host& host = hosts_[id];
    const Time settled = host.as_of - site_.fabric.control.heartbeat();
    // A host that reaches no spine is itself away, and so is one whose links are just coming back.
    if (host.reaches_some_since > settled || down.contains(node_of(id))) continue;
    for (const auto& [spine, since] : host.unusable_since) {
      const auto slow = slow_at_.find(spine);
      const bool is_slow =
          slow != slow_at_.end() && host.seen_at < slow->second + site_.fabric.control.heartbeat();
      if (is_slow && awaits(host, since)) continue;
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
  for (const std::vector<NodeId>& down : switches_lost_together())
    most = std::max(most, site_.unreachable_pairs(down, {}));
  return most;
}

}  // namespace heliostat
