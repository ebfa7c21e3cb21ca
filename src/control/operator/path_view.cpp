#include "control/operator/path_view.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/operator/drop_view.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

// Of the bytes whose fate is known. Those accepted in the same seconds would be no measure at a run's end.
Json drops_json(const std::vector<const Record*>& records) {
  double delivered = 0;
  double dropped = 0;
  EnumArray<DropCause, double> by_cause;
  for (const Record* record : records) {
    delivered += static_cast<double>(record->recent.delivered.value);
    for (const DropCause cause : all_values<DropCause>()) {
      dropped += static_cast<double>(record->recent.dropped[cause].value);
      by_cause[cause] += static_cast<double>(record->recent.dropped[cause].value);
    }
  }
  if (dropped == 0) return {{"share", 0}, {"main_cause", nullptr}};
  const DropCause main_cause =
      std::ranges::max(all_values<DropCause>(), {}, [&](DropCause cause) { return by_cause[cause]; });
  return {{"share", dropped / (delivered + dropped)}, {"main_cause", name_of(main_cause)}};
}

std::vector<std::string> undrained_faults(const Cabling& cabling, const Record& record,
                                          const DrainSet& parts) {
  std::vector<std::string> faults = record.faults;
  for (const auto& [device, clause] : record.device_troubles) {
    if (!parts.has({.spine = cabling.spine_of(device), .device = device})) faults.push_back(clause);
  }
  if (!record.host) return faults;
  for (const auto& [spine, tor, clause] : record.host->uplink_faults) {
    if (!parts.covering(cabling, {spine, tor, tor})) faults.push_back(clause);
  }
  return faults;
}

}  // namespace

CutOff find_cut_off(const Site& site, const Survey& survey, const std::set<NodeId>& drained) {
  CutOff cut;
  std::vector<NodeId>& alone = cut.alone;
  std::map<SpineId, std::size_t> hosts_lost;
  std::size_t hosts = 0;
  for (const HostId host : site.layout.all_hosts()) {
    const auto* record = survey.answer<Record>(node_of(host));
    if (record == nullptr || !record->host || drained.contains(node_of(host))) continue;
    if (record->host->unusable_spines.size() == site.switches().size()) {
      alone.push_back(node_of(host));
      continue;
    }
    ++hosts;
    for (const SpineId spine : record->host->unusable_spines) {
      ++hosts_lost[spine];
      cut.links.add({spine, site.layout.first_tor(host), site.layout.end_tor(host)});
    }
  }
  if (hosts == 0 && !alone.empty()) {
    hosts = std::exchange(alone, {}).size();
    for (const SpineId spine : site.switches()) {
      hosts_lost[spine] = hosts;
      cut.links.add({spine, TorId(0), TorId(site.fabric.tors)});
    }
  }

  for (const NodeId host : alone) cut.names.push_back(described(site.layout, host) + " from every spine");
  for (const auto& [spine, lost] : hosts_lost) {
    if (survey.answer<Record>(node_of(spine)) == nullptr) continue;  // It is missing.
    if (!drained.contains(node_of(spine)))
      cut.names.push_back(fmt::format("{} from {} of {} ToR hosts", node_of(spine).name(), lost, hosts));
  }
  return cut;
}

std::vector<NodeId> switches_and_hosts(const Site& site) {
  std::vector<NodeId> nodes;
  for (const SpineId spine : site.switches()) nodes.push_back(node_of(spine));
  for (const HostId host : site.layout.all_hosts()) nodes.push_back(node_of(host));
  return nodes;
}

std::string described(const Layout& layout, NodeId node) {
  if (node.role != Role::kTor) return node.name();
  const HostId host(node.index);
  return fmt::format("{} (ToRs {}-{})", node.name(), layout.first_tor(host), layout.end_tor(host).value - 1);
}

Json paths_json(const Site& site, const Survey& survey, const std::set<NodeId>& drained,
                const DrainSet& parts) {
  CutOff cut = find_cut_off(site, survey, drained);
  std::vector<NodeId> down = std::move(cut.alone);
  std::vector<const Record*> records;
  std::vector<std::string> faults;
  std::vector<std::string> limits;
  std::uint64_t dark_link_packets = 0;
  for (const NodeId node : switches_and_hosts(site)) {
    const auto* record = survey.answer<Record>(node);
    if (record == nullptr) {
      if (!survey.other_version().nodes.contains(node)) down.push_back(node);
      continue;
    }
    records.push_back(record);
    dark_link_packets += record->ledger.dark_link_packets;
    if (drained.contains(node)) continue;
    for (const std::string& fault : undrained_faults(site.cabling, *record, parts))
      faults.push_back(fmt::format("{}: {}", node.name(), fault));
    for (const std::string& limit : record->limits)
      limits.push_back(fmt::format("{}: {}", node.name(), limit));
  }
  constexpr std::size_t kMostRacksNamed = 10;
  Json drops = drops_json(records);
  const std::vector<RackDrops> racks = dropping_racks(survey);
  drops["gbps"] = dropped_gbps(racks);
  drops["racks"] = racks_json(racks, kMostRacksNamed);
  return {
      {"dark_link_packets", dark_link_packets},
      {"drops", std::move(drops)},
      {"faults", faults},
      {"circuit_limits", limits},
      {"cut_off", cut.names},
      {"unreachable_pairs", down.empty() && cut.links.empty() ? 0 : site.unreachable_pairs(down, cut.links)}};
}

}  // namespace heliostat
