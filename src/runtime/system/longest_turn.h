#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// Remembers a loop's longest turn for one to two minutes, so that any scrape interval sees it.
class LongestTurn {
 public:
  void add(Time began, Time ended) {
    age(ended);
    current_ = std::max(current_, ended - began);
  }
  Duration longest(Time now) {
    age(now);
    return std::max(previous_, current_);
  }

 private:
  static constexpr Duration kWindow = 60s;

  void age(Time now) {
    if (now < window_end_) return;
    previous_ = now < window_end_ + kWindow ? current_ : 0s;
    current_ = 0s;
    window_end_ = now + kWindow;
  }

  Time window_end_;
  Duration previous_{};
  Duration current_{};
};

}  // namespace heliostat
