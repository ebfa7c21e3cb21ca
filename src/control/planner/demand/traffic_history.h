// How much the whole fabric has been offered in the last few seconds.
#pragma once

#include <array>

#include "base/units.h"

namespace heliostat::planning {

// A trial shows something only while the traffic is there. Single pairs come and go all the time, so that is
// judged by the total: where one pair takes over from another it stays, and where any pauses it falls.
//
// A trickle, which is a total far below one link, counts as no traffic. It fills nothing, so its end is no
// pause to wait out, and the time between rare bursts is a pause although it goes on.
class TrafficHistory {
 public:
  TrafficHistory(Duration span, Rate link)
      : step_(std::max<Duration>(span / kSteps, 1us)), trickle_(link / kTricklesInLink) {}

  // Call before the total changes. `total()` is what it has been since the last change.
  void advance(Time now, const auto& total) {
    if (now >= step_ends_) fill(now, total());
  }
  // For a fabric that had traffic before this record began. That counts as more than any since.
  void set_past_unknown() { totals_.fill(kUnknown); }

  // Whether the newest total is about as high as in the busiest tenth of the span.
  [[nodiscard]] bool is_busy() const;
  // When the traffic last came back after a pause in the span, or kLongAgo.
  [[nodiscard]] Time resumed_at() const;

 private:
  static constexpr std::int64_t kSteps = 250;
  static constexpr std::int64_t kTricklesInLink = 64;
  static constexpr Rate kUnknown{std::int64_t{1} << 56};

  void fill(Time now, Rate total);
  [[nodiscard]] Rate busy_level() const;

  Duration step_;
  Rate trickle_;
  Time step_ends_ = kLongAgo;
  std::array<Rate, kSteps> totals_{};  // The newest comes last.
};

}  // namespace heliostat::planning
