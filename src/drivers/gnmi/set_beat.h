#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// When a driver sends a Set that is due. A Set costs the agent and the device as much as a dozen entries do,
// mostly in the kernel. So while a device is busy, its Sets wait for a beat that all of the agent's drivers
// share: each Set carries more, and one wake-up at each end serves them all. An idle device waits for
// nothing. journal/gnmi-beats-and-caches.md has the measurements. Not thread-safe.
class SetBeat {
 public:
  // The period grows with the devices, so that it bounds the Sets of the whole agent.
  static constexpr Duration kPeriodForDevice = 125us;
  static constexpr std::size_t kPortsWorthASet = 32;

  // With a period of 0, nothing waits.
  explicit SetBeat(Duration period) : period_(period) {}

  // Whether a Set of so many ports, which is due, may go now. If not, ask again at put_off(now).
  bool lets_go(Time now, std::size_t ports) {
    if (next_beat_ == kNever && now < last_set_at_ + (2 * period_)) next_beat_ = next_multiple(now, period_);
    if (next_beat_ != kNever && now < next_beat_ && ports < kPortsWorthASet) return false;
    next_beat_ = kNever;
    last_set_at_ = now;
    return true;
  }
  // Puts off a time at which a Set is due, if that Set has been told to wait.
  [[nodiscard]] Time put_off(Time due) const {
    return next_beat_ == kNever ? due : std::max(due, next_beat_);
  }

 private:
  Duration period_;
  Time last_set_at_ = kLongAgo;
  Time next_beat_ = kNever;
};

}  // namespace heliostat
