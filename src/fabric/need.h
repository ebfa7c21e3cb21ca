// What a need is, for the score, the summary's steps and the live metrics alike. A pair needs its k-th
// circuit from when its rate makes that one due, until it first has k circuits lit. Retarget time is that
// wait: 0 if the circuit was lit already, and endless if the need ends first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/units.h"

namespace heliostat {

// One circuit for each link's worth of traffic, to the nearest.
template <class Number>
constexpr std::int64_t circuits_due(Number rate, std::int64_t link) {
  return static_cast<std::int64_t>((rate + link / 2) / link);
}

// A shorter need is not scored.
inline constexpr Duration kShortestNeed = 50ms;

// Needs that no new circuit ended, and so have no wait to time.
struct UntimedNeeds {
  std::uint64_t lit_already = 0;
  std::uint64_t never_met = 0;
};

// The needs of one pair, as its ToR sees them.
class PairNeeds {
 public:
  void set_rate(Time at, Rate rate, Rate link) {
    const auto due =
        static_cast<std::int16_t>(std::min<std::int64_t>(circuits_due(rate.value, link.value), INT16_MAX));
    for (std::int64_t k = std::max(met_, due) + 1; k <= std::min<std::int64_t>(latest_.due, kMostCounted);
         ++k) {
      if (at - since(k) >= kShortestNeed) ++never_met_;
    }
    if (due > latest_.due) {
      earlier_ = latest_;
      latest_.since = at;
    } else if (due <= earlier_.due) {
      latest_.since = earlier_.since;
      earlier_.due = due;
    }
    latest_.due = due;
    met_ = std::min(met_, due);
  }

  [[nodiscard]] std::int64_t due() const { return latest_.due; }

  // The pair has its k-th circuit, or had until now. Returns when that was needed. kNever if it is not due,
  // or only replaces one that the pair lost, as when a chain moves it to another spine.
  Time meet(std::int64_t k) {
    const bool waited = k > met_ && k <= latest_.due;
    met_ = static_cast<std::int16_t>(std::clamp<std::int64_t>(k, met_, latest_.due));
    return waited ? since(k) : kNever;
  }

  // Adds those since the last call. `count_lit()` gives the pair's circuits, and is called only if it waits.
  void count_untimed(auto&& count_lit, UntimedNeeds& sum) {
    sum.never_met += std::exchange(never_met_, 0);
    if (met_ == latest_.due) return;
    const std::int16_t before = met_;
    meet(count_lit());
    sum.lit_already += met_ - before;
  }

 private:
  // Only the last two rises are told apart.
  struct Rise {
    Time since;
    std::int16_t due = 0;
  };

  static constexpr std::int64_t kMostCounted = 256;  // Of one pair's needs, which bounds the work.

  [[nodiscard]] Time since(std::int64_t k) const {
    return k <= earlier_.due ? earlier_.since : latest_.since;
  }

  Rise earlier_;
  Rise latest_;
  std::int16_t met_ = 0;
  std::uint16_t never_met_ = 0;
};

}  // namespace heliostat
