// How long a follower bears its leader's silence.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// The election timeout must outlast the stalls of a busy machine, and on a quiet one most of it is wasted. A
// long stall seldom comes without shorter ones, so a follower waits only the shortest timeout while its
// leader has been punctual, and longer for a while after it has been late.
class SilenceGauge {
 public:
  SilenceGauge(Duration heartbeat, Duration shortest, Duration longest)
      : heartbeat_(heartbeat), shortest_(shortest), longest_(longest) {}

  // The leader was silent for this long, until `now`. A stall that even the longest timeout is too short for
  // teaches nothing.
  void saw_silence(Time now, Duration silence) {
    if (silence <= heartbeat_ || silence > longest_ + heartbeat_) return;
    // If it outlasted the timeout, it may have cost an election, which the next must not.
    if (silence >= timeout(now)) wary_until_ = now + kWaryFor;
    const Duration wanted = std::min(kMargin * silence, longest_);
    if (wanted < timeout(now)) return;
    raised_to_ = wanted;
    raised_at_ = now;
  }

  [[nodiscard]] Duration timeout(Time now) const {
    if (now < wary_until_) return longest_;
    const std::int64_t steps_left = std::max<std::int64_t>(0, kSteps - (now - raised_at_) / kStep);
    return std::max(shortest_, raised_to_ * steps_left / kSteps);
  }

 private:
  static constexpr int kMargin = 3;
  // A raised timeout sinks to nothing in so many steps.
  static constexpr std::int64_t kSteps = 100;
  static constexpr Duration kStep = 100ms;
  static constexpr Duration kWaryFor = 10min;

  Duration heartbeat_;
  Duration shortest_;
  Duration longest_;
  Duration raised_to_{};
  Time raised_at_;
  Time wary_until_;
};

}  // namespace heliostat
