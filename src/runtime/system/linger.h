#pragma once

#include "runtime/system/clock.h"
#include "runtime/system/process.h"

namespace heliostat {

// Waits for a short while without sleeping. A thread that sleeps may wake on another core, whose caches are
// cold. It never does so on fewer than four shared cores, and less the more time it loses to other threads
// while it tries.
class Linger {
 public:
  explicit Linger(bool has_own_core)
      : rest_until_(has_own_core || allowed_cores().size() >= 4 ? kLongAgo : kNever) {}

  // Returns whether `ready` came to hold within `span`.
  bool until(const auto& ready, Duration span) {
    Time last = clock_now();
    for (const Time end = last + span; last < end && last >= rest_until_;) {
      if (ready()) return true;
      const Time now = clock_now();
      if (now - last > kLongestTurn) rest_until_ = now + kRestFactor * std::min(now - last, span);
      last = now;
    }
    return false;
  }

 private:
  static constexpr Duration kLongestTurn = 50us;  // Of the loop, unless the core was taken away.
  static constexpr int kRestFactor = 20;

  Time rest_until_;
};

}  // namespace heliostat
