#pragma once

#include <deque>

#include "experiment/fast/changes.h"
#include "protocol/node.h"

namespace heliostat::fast {

// The time that reports spend at the collectors. Each has one thread for its hosts. It keeps the rows that
// the leader has had already until it has others for it, or its regular update is due.
class Collectors {
 public:
  // The site outlives this.
  explicit Collectors(const Site& site) : site_(site), collectors_(site.layout.collectors) {}

  // Both add to `inbox` what leaves for the leader, with the time at which it gets there. Calls come in order
  // of time.
  void take(ReportOnItsWay report, std::deque<ReportOnItsWay>& inbox) {
    const RehearsalSettings& costs = site_.fabric.rehearsal;
    Collector& collector = collectors_[report.host.value % collectors_.size()];
    const Time start = std::max(collector.free_at, report.arrives);
    update(collector, start, inbox);
    collector.free_at = start + costs.message + costs.demand_row * report.collected;
    if (collector.kept == 0)
      collector.update_at = next_multiple(start, site_.fabric.control.report_period / 2);
    collector.kept += report.rows_read;
    if (!report.reports) return;
    collector.free_at += costs.message;
    report.arrives = whole_tick(collector.free_at + costs.hop);
    report.rows_read = std::exchange(collector.kept, 0);
    inbox.push_back(std::move(report));
  }
  void run_until(Time end, std::deque<ReportOnItsWay>& inbox) {
    for (Collector& collector : collectors_) update(collector, end, inbox);
  }

 private:
  struct Collector {
    Time free_at = kLongAgo;
    Time update_at = kNever;
    std::int64_t kept = 0;
  };

  void update(Collector& collector, Time before, std::deque<ReportOnItsWay>& inbox) const {
    if (collector.kept == 0 || collector.update_at >= before) return;
    const RehearsalSettings& costs = site_.fabric.rehearsal;
    inbox.push_back(
        {.arrives = whole_tick(std::max(collector.update_at, collector.free_at) + costs.message + costs.hop),
         .rows_read = std::exchange(collector.kept, 0)});
  }

  const Site& site_;
  std::vector<Collector> collectors_;
};

}  // namespace heliostat::fast
