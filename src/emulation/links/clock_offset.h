#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// How far our clock is ahead of a peer's, going by the quickest of its recent messages. Clocks that nearly
// agree are taken to agree, since a message's way takes time too.
class ClockOffset {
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

  [[nodiscard]] Duration offset() const { return offset_; }
  [[nodiscard]] Time to_ours(Time time) const { return time == kLongAgo ? time : time + offset_; }
  [[nodiscard]] Time to_peer(Time time) const {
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
