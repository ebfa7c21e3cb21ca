#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace heliostat {

// The arrival rate of one pair. A step in traffic that had been steady is believed at once, and so are
// further steps in the same direction, a level that has lasted, and the end of a lone burst or of traffic
// that had no break. Anything more restless is averaged. A change falls between two reads of a counter, so
// the sample after a step may complete it. `memory` is how long counts as steady, and the time constant of
// the average.
class RateEstimate {
 public:
  // Samples leave no gaps.
  void add(Rate sample, Time start, Time end, Duration memory) {
    seen_until_ = std::max(seen_until_, end);
    const Direction direction = sample > level_ ? Direction::kUp : Direction::kDown;
    if (std::exchange(partial_, false) && sample != level_ && direction == trend_) {
      level_ = sample;
      mean_since_ = start;
    } else if (std::abs(sample.value - level_.value) > level_.value / 8) {
      const bool was_steady = start - level_since_ >= memory;
      partial_ = was_steady || direction == trend_;
      trend_ = partial_ ? direction : Direction::kNone;
      if (partial_ || (sample == Rate() && start - sending_since_ >= memory)) mean_since_ = start;
      if (stopped()) sending_since_ = was_steady ? kLongAgo : start;
      level_ = sample;
      level_since_ = start;
    }
    if (sample == mean_) return;
    const Duration window = std::min(end - mean_since_, memory);
    if (end - level_since_ >= memory || end - start >= window) {
      mean_ = sample;
    } else {
      mean_ += Rate(mul_div((sample - mean_).value, (end - start).count(), window.count()));
    }
  }

  [[nodiscard]] Rate rate() const { return mean_; }
  [[nodiscard]] Time seen_until() const { return seen_until_; }
  [[nodiscard]] bool stopped() const { return level_ == Rate(); }
  // Whether the rate has just fallen, and the next sample may show that it fell further.
  [[nodiscard]] bool falling() const { return partial_ && trend_ == Direction::kDown && !stopped(); }
  // Whether every step since the rate was last steady has been up.
  [[nodiscard]] bool rising() const { return trend_ == Direction::kUp; }
  // Whether more samples of this rate would change nothing.
  [[nodiscard]] bool settled_at(Rate rate) const { return mean_ == rate && !partial_; }

 private:
  enum class Direction : std::uint8_t { kNone, kUp, kDown };

  Rate mean_;
  Rate level_;
  Direction trend_ = Direction::kNone;  // Of every step since the rate was last steady.
  bool partial_ = false;           // The last sample was such a step, and may have shown only part of it.
  Time sending_since_ = kLongAgo;  // Without a break. Long ago for a lone burst.
  Time mean_since_ = kLongAgo;
  Time level_since_ = kLongAgo;
  Time seen_until_ = kLongAgo;
};

}  // namespace heliostat
