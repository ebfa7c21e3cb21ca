// What a need is, for the score, the summary's steps and the live metrics alike. A pair needs its k-th
// circuit from when its rate makes that one due, until it first has k circuits lit. Retarget time is that
// wait.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace heliostat {

// One circuit for each link's worth of traffic, to the nearest.
template <class Number>
constexpr std::int64_t circuits_due(Number rate, std::int64_t link) {
  return static_cast<std::int64_t>((rate + link / 2) / link);
}

// The needs of one pair, as its ToR sees them.
class PairNeeds {
 public:
  void set_rate(Time at, Rate rate, Rate link) {
    const auto due =
        static_cast<std::int16_t>(std::min<std::int64_t>(circuits_due(rate.value, link.value), INT16_MAX));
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

  // The pair has its k-th circuit, or had until now. Returns when that was needed. kNever if it is not due,
  // or only replaces one that the pair lost, as when a chain moves it to another spine.
  Time meet(std::int64_t k) {
    const bool waited = k > met_ && k <= latest_.due;
    met_ = static_cast<std::int16_t>(std::clamp<std::int64_t>(k, met_, latest_.due));
    if (!waited) return kNever;
    return k <= earlier_.due ? earlier_.since : latest_.since;
  }

 private:
  // Only the last two rises are told apart.
  struct Rise {
    Time since;
    std::int16_t due = 0;
  };

  Rise earlier_;
  Rise latest_;
  std::int16_t met_ = 0;
};

}  // namespace heliostat
