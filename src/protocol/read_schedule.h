#pragma once

#include "protocol/node.h"

namespace heliostat {

// When the ToRs of one host read their counters. They share the host's clock, and so a phase, which differs
// from host to host. Reads that show no large change add up until the ToR's next turn.
class ReadSchedule {
 public:
  static constexpr std::size_t kTurns = 8;  // The ToRs of a host are dealt among so many.

  ReadSchedule(const Site& site, HostId host)
      : period_(site.fabric.data_plane.counter_period()),
        reads_between_turns_(site.fabric.data_plane.longest_step() / period_),
        phase_(period_ * (2 * std::int64_t{host.value} + 1) /
               static_cast<std::int64_t>(2 * site.layout.hosts)),
        first_(site.layout.first_tor(host)) {}

  [[nodiscard]] Duration period() const { return period_; }
  [[nodiscard]] Time read_after(Time time) const { return next_multiple(time, period_, phase_); }

  [[nodiscard]] std::size_t turn_of(TorId tor) const { return (tor.value - first_.value) % kTurns; }
  [[nodiscard]] Time turn_after(TorId tor, Time time) const {
    const auto reads_late =
        reads_between_turns_ * static_cast<std::int64_t>(turn_of(tor)) / std::int64_t{kTurns};
    return next_multiple(time, period_ * reads_between_turns_, phase_ + period_ * reads_late);
  }

 private:
  Duration period_;
  std::int64_t reads_between_turns_;
  Duration phase_;
  TorId first_;
};

}  // namespace heliostat
