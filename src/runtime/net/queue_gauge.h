#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/units.h"

namespace heliostat {

// Measures how long packets queue between the two ends of a connection. Each end adds a stamp to some of the
// writes that it makes anyway, so it costs no packet, and the clocks need not agree.
class QueueGauge {
 public:
  // As on the wire.
  struct Stamp {
    Time sent_at;
    Time echo;        // The other end's newest `sent_at`, or zero,
    Duration held{};  // and how long ago that came.
  };

  // What to add to a write that is made now.
  std::optional<Stamp> stamp(Time now);
  // Returns the round trip that the stamp shows, if any.
  std::optional<Duration> take(Time now, const Stamp& stamp);
  // Each way: half of what round trips have lately taken beyond the quickest.
  [[nodiscard]] Duration queueing() const { return excess_ / 2; }

  // What round trips have lately taken in all.
  [[nodiscard]] Duration trip() const { return samples_ > 0 ? std::ranges::min(quickest_) + excess_ : 0s; }

 private:
  Time stamped_at_ = kLongAgo;
  Time echo_;
  Time echo_came_at_;
  std::array<Duration, 3> recent_{};
  std::size_t samples_ = 0;
  std::array<Duration, 2> quickest_{Duration::max(), Duration::max()};  // In this window, and the last.
  Time window_end_;
  Duration excess_{};
};

}  // namespace heliostat
