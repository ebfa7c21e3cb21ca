#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// Tells lasting overload from a burst. Time in which the planner is behind counts up, and other time down.
// A planner that is only a little too slow catches up for moments, by skipping demand that has passed
// meanwhile. So the count goes on rising for a while after each spell, for longer the longer that was.
class OverloadWatch {
 public:
  void note(Time now, bool behind) {
    count_ = count_at(now);
    if (behind_)
      rises_until_ =
          std::min(std::max(rises_until_, now) + kAfterSpell * (now - noted_at_), now + kMostAfterSpell);
    noted_at_ = now;
    behind_ = behind;
  }
  [[nodiscard]] bool lasts(Time now) const { return count_at(now) >= kLasting; }

 private:
  static constexpr Duration kLasting = 1s;
  static constexpr int kAfterSpell = 4;
  static constexpr Duration kMostAfterSpell = 50ms;

  [[nodiscard]] Duration count_at(Time now) const {
    const Duration span = std::max<Duration>(now - noted_at_, 0s);
    const Duration rising = behind_ ? span : std::clamp<Duration>(rises_until_ - noted_at_, 0s, span);
    return std::max<Duration>(std::min(count_ + rising, 2 * kLasting) - (span - rising), 0s);
  }

  Duration count_{};
  Time noted_at_ = kLongAgo;
  Time rises_until_ = kLongAgo;
  bool behind_ = false;
};

}  // namespace heliostat
