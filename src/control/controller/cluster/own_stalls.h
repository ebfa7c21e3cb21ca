#pragma once

#include <algorithm>
#include <deque>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

#include "base/units.h"

namespace heliostat {

// Measures how much a replica keeps standing still, by how late it wakes for a timer. Every replica uses the
// same timer, so a busy leader and an idle follower on equal machines find about the same.
class OwnStalls {
 public:
  explicit OwnStalls(Duration period) : period_(period) {}

  // Returns when to call it next.
  Time note_turn(Time now) {
    if (due_ <= now) {
      const Duration late = now - due_;
      const Duration elapsed = std::min(late + period_, kFadesOver);
      const Duration faded(mul_div((lost_ + kHarmless).count(), elapsed.count(), kFadesOver.count()));
      lost_ = std::max(lost_ - faded, Duration());
      if (late >= kShortest) {
        lost_ += std::min(late, kLongestCounted);
        stalls_.emplace_back(now, late);
      }
    }
    while (!stalls_.empty() && stalls_.front().first < now - kMemory) stalls_.pop_front();
    return due_ = next_multiple(now, period_);
  }

  // Of the last second. The few longest are left out, since hiccups say little about the next second.
  [[nodiscard]] Duration total() const {
    if (stalls_.size() <= kHiccups) return {};
    std::vector<Duration> lengths;
    std::ranges::copy(stalls_ | std::views::values, std::back_inserter(lengths));
    std::ranges::sort(lengths);
    return std::accumulate(lengths.begin(), lengths.end() - kHiccups, Duration());
  }
  // What it has lost beyond a harmless share of its time. Each stall counts for less as it recedes. One
  // second is too short to compare two noisy machines by, and this still grows quickly on a very slow one.
  [[nodiscard]] Duration lost() const { return lost_; }

 private:
  static constexpr Duration kShortest = 4ms;  // A burst's own work takes less.
  static constexpr Duration kMemory = 1s;
  static constexpr int kHiccups = 3;
  static constexpr Duration kFadesOver = 8s;
  static constexpr Duration kHarmless = kFadesOver / 25;
  static constexpr Duration kLongestCounted = 50ms;  // One long pause is no sign of another.

  Duration period_;
  Time due_ = kNever;
  std::deque<std::pair<Time, Duration>> stalls_;
  Duration lost_{};
};

}  // namespace heliostat
