#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// How far the link model's clock is ahead of one host's, going by the quickest of its recent reports. Clocks
// that nearly agree are taken to agree, since a report's way takes time too.
class HostClock {
 public:
  void note(Time now, Time sent_at) {
    if (now >= window_ends_) {
      least_before_ = now < window_ends_ + kWindow ? least_ : Duration::max();
      least_ = Duration::max();
      window_ends_ = now + kWindow;
    }
    least_ = std::min(least_, now - sent_at);
    const Duration seen = std::min(least_, least_before_);
    if (std::chrono::abs(seen) <= kNearly) {
      offset_ = 0s;
    } else if (std::chrono::abs(seen - offset_) > kNearly) {
      offset_ = seen;
    }
  }

  [[nodiscard]] Time to_model(Time time) const { return time == kLongAgo ? time : time + offset_; }
  [[nodiscard]] Time to_host(Time time) const {
    return time == kLongAgo ? time : std::max(time - offset_, kLongAgo);
  }

 private:
  static constexpr Duration kNearly = 2ms;
  static constexpr Duration kWindow = 10s;

  Duration offset_{};
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Time window_ends_ = kLongAgo;
};

}  // namespace heliostat
