// How a new need reaches the leader. It takes one route, which depends on the cluster alone.
#pragma once

#include "protocol/node.h"

namespace heliostat {

// Whether hosts send their urgent reports straight to the leader, which saves a hop. Their collectors then
// get those rows with the next periodic report. Otherwise the collectors gather them, which saves the
// leader's packets.
bool reports_to_leader(const Site& site);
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
