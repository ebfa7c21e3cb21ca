// Relates two nodes' clocks, so that a message can be dated by the clock of the node that receives it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/units.h"

namespace heliostat {

struct ClockReading {
  Time at;
  std::optional<Time> echo;  // By the reader's clock: when it sent the last message that was heard.

  [[nodiscard]] bool well_formed() const { return is_plausible(at) && is_plausible(echo.value_or(at)); }
};

// A reading was taken before it arrived, which bounds the peer's clock from below. The quickest gives the
// closest bound, so a delay on the way here does not count against what we send.
class PeerClock {
 public:
  void take(Time now, const ClockReading& reading) {
    const Time kept = reading.echo ? at(now).value_or(reading.at) : reading.at;
    // It was also taken after the echo was sent, which corrects the bound if either clock has jumped.
    const Time latest = reading.at + std::max(now - reading.echo.value_or(now), 0ns);
    least_ = std::clamp(kept, reading.at, latest);
    taken_at_ = now;
  }

  // What the peer's clock shows now, at least.
  [[nodiscard]] std::optional<Time> at(Time now) const {
    if (!least_) return std::nullopt;
    return *least_ + (now - taken_at_) - ((now - taken_at_) / kDriftIn);
  }

 private:
  static constexpr std::int64_t kDriftIn = 1000;

  std::optional<Time> least_;
  Time taken_at_;
};

// How late messages come even at best: the least of all senders, over the last quarter to half of a second.
// That much age is the price of distance, and says nothing about whether a sender is still there. A backlog
// does not raise it, since it is read in a moment.
class Distance {
 public:
  // Lateness beyond `most` is a fault, however steady.
  explicit Distance(Duration most) : most_(most) {}

  void note(Time now, Duration lateness) {
    if (now >= began_at_ + kSpan) {
      earlier_ = std::exchange(least_, most_);
      began_at_ = now;
    }
    least_ = std::min(least_, lateness);
  }
  [[nodiscard]] Duration get() const { return std::min(earlier_, least_); }

 private:
  static constexpr Duration kSpan = 250ms;

  Duration most_;
  Duration earlier_{};
  Duration least_{};
  Time began_at_ = kLongAgo;
};

// When a message that has just come was sent, if its sender has dated it.
inline Time time_sent(Time now, std::optional<Time> dated) {
  return std::clamp(dated.value_or(now), now - 24h, now);
}

}  // namespace heliostat
