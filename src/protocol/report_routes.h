// How a new need reaches the leader. Each report takes one route.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// Whether hosts send a burst's reports straight to the leader, which saves a hop. Their collectors then get
// those rows with their next report.
bool hosts_reach_leader(const Site& site);
// Whether the leader has packets enough for every urgent report to go that way. Otherwise the collectors
// gather those that are of no burst.
bool reports_to_leader(const Site& site);
// How long a collector may stay silent. It answers once a period; `stale_after` is raised for a slow network.
inline Duration longest_silence(const ControlSettings& control) {
  return std::max(3 * control.report_period, control.stale_after / 4);
}
// The least time between two urgent reports of a host.
Duration urgent_report_gap(const Site& site);
// When a host may send its next urgent report, having sent one now that was `due`.
Time next_urgent_report(const Site& site, Time due, Time now);

// Each period's rows of a host go in a few messages, spread over the period. For a policy that plans in
// rounds they go in one, at the same time from all hosts.
class ReportSlices {
 public:
  ReportSlices(const Site& site, HostId host, bool in_rounds);

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] Duration interval() const { return interval_; }
  [[nodiscard]] Time next_after(Time time) const { return next_multiple(time, interval_, phase_); }
  // Of the ToR at this place in the host, if no slice is ever late.
  [[nodiscard]] Time turn_after(std::size_t place, Time time) const {
    return next_multiple(time, interval_ * static_cast<std::int64_t>(count_),
                         phase_ + interval_ * static_cast<std::int64_t>(place % count_));
  }

 private:
  std::size_t count_;
  Duration interval_;
  Duration phase_;
};

// A switch's news of lit circuits only returns staging capacity, so it can share a message with a few batches
// more.
inline constexpr int kBatchesPerStatus = 5;

}  // namespace heliostat
