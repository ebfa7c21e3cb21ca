#include "protocol/report_routes.h"

#include "protocol/pace.h"

namespace heliostat {

bool reports_to_leader(const Site& site) {
  constexpr std::size_t kMostHosts = 64;
  return site.packet_budget == 0 && site.layout.hosts <= kMostHosts;
}

Duration urgent_report_gap(const Site& site) {
  const PacketBudget budget{site.packet_budget, site.layout.hosts, site.layout.collectors};
  // A little over the connection's pace, which periodic reports share, or a report would wait twice.
  const Duration paced = write_gap(budget, site.fabric, Role::kCollector) * 9 / 8;
  const Duration batch = site.fabric.control.batch;
  return std::chrono::floor<std::chrono::microseconds>(std::clamp(paced, batch / 2, batch));
}

}  // namespace heliostat
