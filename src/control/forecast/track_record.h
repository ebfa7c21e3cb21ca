#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat::forecasting {

// With two guesses in three right, guessing adds at most half to the moves.
inline constexpr int kTrustedPercent = 67;

// How many of the circuits that some source has lately guessed were right.
//
// Old verdicts fade with time and not with the count of newer ones. A wrong guess is judged later than a
// right one, so the latest verdicts on a large job are all of one kind.
class TrackRecord {
 public:
  void add(Time now, std::int64_t right, std::int64_t wrong) {
    constexpr std::int64_t kFewestToFade = 16;
    if (now >= faded_at_ + 1s && all_ >= kFewestToFade) {
      right_ = (right_ + 1) / 2;
      all_ = (all_ + 1) / 2;
      faded_at_ = now;
    }
    right_ += right;
    all_ += right + wrong;
  }

  // As if `prior_weight` more circuits had been judged, of which `prior_percent` were right.
  [[nodiscard]] int percent(int prior_percent, std::int64_t prior_weight) const {
    return static_cast<int>((100 * right_ + prior_percent * prior_weight) / (all_ + prior_weight));
  }

 private:
  std::int64_t right_ = 0;
  std::int64_t all_ = 0;
  Time faded_at_ = kLongAgo;
};

}  // namespace heliostat::forecasting
