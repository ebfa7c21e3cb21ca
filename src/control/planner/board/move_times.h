// How long moves really take, from their stage until the planner hears that they are lit.
#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace heliostat::planning {

// The median of the last few samples, so that neither one slow switch nor one stuck circuit counts.
class MoveTimes {
 public:
  explicit MoveTimes(Duration least) : least_(least), usual_(least) { samples_.fill(least); }

  // Never less than the fabric's settings allow for.
  [[nodiscard]] Duration usual() const { return usual_; }
  // When the newest sample in usual() was taken.
  [[nodiscard]] Time measured_at() const { return measured_at_; }

  // News of light has no time of its own, so the next advance() gives it one.
  void note_lit(Time staged_at) { staged_at_[noted_++ % kSamples] = staged_at; }
  void advance(Time now) {
    for (; timed_ < noted_; ++timed_) samples_[timed_ % kSamples] = now - staged_at_[timed_ % kSamples];
    if (counted_ == timed_ || now < measured_at_ + least_ / 2) return;
    std::array sorted = samples_;
    std::ranges::nth_element(sorted, sorted.begin() + (kSamples / 2));
    usual_ = std::max(sorted[kSamples / 2], least_);
    counted_ = timed_;
    measured_at_ = now;
  }

 private:
  static constexpr std::size_t kSamples = 32;

  Duration least_;
  Duration usual_;
  Time measured_at_ = kLongAgo;
  std::array<Time, kSamples> staged_at_{};
  std::array<Duration, kSamples> samples_{};
  // These count samples, and never wrap.
  std::size_t noted_ = 0;
  std::size_t timed_ = 0;
  std::size_t counted_ = 0;
};

}  // namespace heliostat::planning
