// How a new need reaches a planner: straight to the leader while its packet budget allows, and otherwise
// through a collector, whose planner shard starts the mirror meanwhile.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// Whether hosts ever report straight to the leader.
bool reports_to_leader(const Site& site);
// Whether the collectors may run planner shards.
bool uses_planner_shards(const Site& site);
// The least time between two urgent reports of a host.
Duration urgent_report_gap(const Site& site);

// One host's part of the leader's packet budget, as a bucket of tokens. Half of them are kept for bursts. A
// host whose ordinary reports outrun its part sends none of those, since a few would gain nothing.
class DirectAllowance {
 public:
  DirectAllowance(const Site& site, HostId host);

  // Whether so many changed rows are a burst that could go to the leader now.
  [[nodiscard]] bool covers_burst(Time now, std::size_t rows) const;
  // Call for every urgent report. Returns whether it may go to the leader.
  bool spend(Time now, std::size_t rows);

 private:
  static constexpr int kTokens = 8;

  Duration token_;  // The time in which one is earned.
  std::size_t burst_rows_;
  Time full_at_ = kLongAgo;
};

}  // namespace heliostat
