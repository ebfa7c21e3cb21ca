#pragma once

#include <algorithm>
#include <deque>

#include "emulation/host/host_channel.h"

namespace heliostat {

// Reads of emulated counters are worked out ahead. This keeps each from the agent until its time.
class PendingReads {
 public:
  using Read = HostChannel::Read;

  void add(Read read) {
    const bool last = reads_.empty() || reads_.back().end <= read.end;
    const auto place = last ? reads_.end() : std::ranges::upper_bound(reads_, read.end, {}, &Read::end);
    reads_.insert(place, std::move(read));
  }
  // Tells the listener of those that have ended, and returns next_due().
  Time show(Time now, CounterListener& counters) {
    for (; next_due() <= now; reads_.pop_front()) counters.read(reads_.front().end, reads_.front().changes);
    return next_due();
  }
  [[nodiscard]] Time next_due() const { return reads_.empty() ? kNever : reads_.front().end; }

 private:
  std::deque<Read> reads_;  // In order of time.
};

}  // namespace heliostat
