#include "control/planner/demand/traffic_history.h"

#include <algorithm>
#include <utility>

namespace heliostat::planning {

void TrafficHistory::fill(Time now, Rate total) {
  const std::int64_t steps = step_ends_ == kLongAgo ? 1 : std::min(1 + ((now - step_ends_) / step_), kSteps);
  std::fill(std::shift_left(totals_.begin(), totals_.end(), steps), totals_.end(),
            total < trickle_ ? Rate() : total);
  step_ends_ = next_multiple(now, step_);
}

Rate TrafficHistory::busy_level() const {
  std::array<Rate, kSteps> sorted = totals_;
  // Time without any traffic does not count, or rare bursts would pass for exceptions.
  const auto sending = std::ranges::count_if(sorted, [](Rate total) { return total > Rate(); });
  std::ranges::nth_element(sorted, sorted.begin() + (sending / 10), std::greater());
  return sorted[static_cast<std::size_t>(sending / 10)];
}

bool TrafficHistory::is_busy() const { return totals_.back() >= busy_level() * 63 / 64; }

Time TrafficHistory::resumed_at() const {
  const Rate level = busy_level();
  Time resumed = kLongAgo;
  bool was_busy = false;
  bool paused = false;
  for (Time at = step_ends_ - (kSteps * step_); const Rate total : totals_) {
    if (total >= level * 7 / 8) {
      was_busy = true;
      if (std::exchange(paused, false)) resumed = at;
    }
    paused = paused || (was_busy && total < level * 3 / 4);
    at += step_;
  }
  return resumed;
}

}  // namespace heliostat::planning
