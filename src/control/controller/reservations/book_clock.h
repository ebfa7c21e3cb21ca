#pragma once

#include <algorithm>

#include "fabric/fabric.h"

namespace heliostat {

// One leader's reading of the reservations' clock. It runs only while a renewal would be taken, so that no
// outage of the cluster's counts against a job.
class BookClock {
 public:
  BookClock(const ControlSettings& control, Time now, Time reading)
      : longest_gap_(std::max<Duration>(2 * control.heartbeat(), 500ms)),
        unnoticed_(std::max<Duration>(control.quiet_after, 500ms)),
        behind_(now - reading) {}

  // Call in each turn in which the log could take a request. Until the first call, all time counts.
  void note_turn(Time now, bool takes_renewals) {
    behind_ = now - read(now);
    turn_at_ = now;
    // Renewals failed for a while before the leader noticed, so the clock rests for as long afterwards.
    if (!takes_renewals) rests_until_ = now + unnoticed_;
    runs_until_ = now < rests_until_ ? now : now + longest_gap_;
  }

  [[nodiscard]] Time read(Time now) const { return (now <= runs_until_ ? now : turn_at_) - behind_; }
  // The earliest moment at which it may show this.
  [[nodiscard]] Time when(Time reading) const { return std::max(reading + behind_, rests_until_); }

 private:
  Duration longest_gap_;  // Between turns. A longer one is a stall of the leader or its log, and none of it
                          // counts.
  Duration unnoticed_;
  Duration behind_;
  Time turn_at_;
  Time runs_until_ = kNever;
  Time rests_until_ = kLongAgo;
};

}  // namespace heliostat
