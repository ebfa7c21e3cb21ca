#include "protocol/report_routes.h"

#include "protocol/pace.h"

namespace heliostat {
namespace {

constexpr std::size_t kRowsPerSlice = 64;

}  // namespace

bool hosts_reach_leader(const Site& site) {
  constexpr std::size_t kMostHosts = 64;
  return site.layout.hosts <= kMostHosts;
}

bool reports_to_leader(const Site& site) {
  // A host that wrote more seldom would wait longer for its turn than the hop through a collector takes.
  constexpr Duration kLongestGap = 4ms;
  // From each ToR in each period, which is twice what the heaviest generated traffic brings.
  constexpr std::int64_t kChangeBytes = 20;
  const std::int64_t for_writes = static_cast<std::int64_t>(site.layout.hosts) * (1s / kLongestGap);
  const std::int64_t for_bytes = static_cast<std::int64_t>(site.fabric.tors) * kChangeBytes * Duration(1s) /
                                 site.fabric.control.report_period / kOrdinaryPacketBytes;
  return hosts_reach_leader(site) &&
         (site.packet_budget == 0 || std::max(for_writes, for_bytes) <= share_of_hosts(site.packet_budget));
}

Duration urgent_report_gap(const Site& site) {
  const PacketBudget budget{site.packet_budget, site.layout.hosts, site.layout.collectors};
  // A little over the connection's pace, which periodic reports share, or a report would wait twice.
  // A report that goes through two collectors takes a packet of each.
  const int routes = reports_to_leader(site) || site.layout.collectors == 1 ? 1 : 2;
  const Duration paced = routes * write_gap(budget, site.fabric, Role::kCollector) * 9 / 8;
  const Duration batch = site.fabric.control.batch;
  // A message costs the leader as much as twenty rows. In a fabric this large it has no time to spare, and
  // every host has news for every report.
  constexpr std::int64_t kTorsThatFillLeader = 16'384;
  const Duration by_size = batch * static_cast<std::int64_t>(site.fabric.tors) / kTorsThatFillLeader;
  return std::chrono::floor<std::chrono::microseconds>(
      std::clamp(std::max(paced, by_size), batch / 2, batch));
}

// Counted from when the last was due, or else one late report would delay all that follow it.
Time next_urgent_report(const Site& site, Time due, Time now) {
  const Duration gap = urgent_report_gap(site);
  return std::clamp(due, now - gap / 2, now) + gap;
}

ReportSlices::ReportSlices(const Site& site, HostId host, bool in_rounds)
    : count_(in_rounds ? 1
                       : std::clamp<std::size_t>(site.layout.tors_of(host).size() / kRowsPerSlice, 1, 10)),
      interval_(std::chrono::floor<std::chrono::microseconds>(site.fabric.control.report_period /
                                                              static_cast<std::int64_t>(count_))),
      phase_(in_rounds ? Duration() : site.layout.stagger(host, interval_)) {}

}  // namespace heliostat
