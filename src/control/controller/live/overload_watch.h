#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// Tells lasting overload from a burst. Time in which the planner is behind counts up, and other time down.
class OverloadWatch {
 public:
  void note(Time now, bool behind) {
    count_ = count_at(now);
    noted_at_ = now;
    behind_ = behind;
  }
  [[nodiscard]] bool lasts(Time now) const { return count_at(now) >= kLasting; }

 private:
  static constexpr Duration kLasting = 1s;

  [[nodiscard]] Duration count_at(Time now) const {
    const Duration span = std::max<Duration>(now - noted_at_, 0s);
    return std::clamp<Duration>(behind_ ? count_ + span : count_ - span, 0s, 2 * kLasting);
  }

  Duration count_{};
  Time noted_at_ = kLongAgo;
  bool behind_ = false;
};

}  // namespace heliostat
