#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "fabric/demand.h"
#include "protocol/ingress.h"

namespace heliostat {

// Turns one host's trace rows into a batch for each read of its counters that has any news. The batches
// depend only on the trace and its start.
class Player {
 public:
  virtual ~Player() = default;

  // The next read that may have news; nothing once the trace is over.
  [[nodiscard]] virtual std::optional<Time> next_due() const = 0;
  // Adds the batches of that read. There are several if it has very much.
  virtual void play(std::deque<ArrivalBatch>& batches) = 0;
  // The sum of each pair's edges so far, as one edge at the start of the trace.
  [[nodiscard]] virtual std::vector<ArrivalEdge> rates() const = 0;

 protected:
  // Bytes, or bytes a nanosecond, with kFraction bits after the point.
  __extension__ using Fine = __int128;
  static constexpr int kFraction = 32;

  static Fine fine_rate(Bytes bytes, Duration duration) {
    return (Fine{bytes.value} << kFraction) / duration.count();
  }
  // What a counter shows of a rate.
  static Rate counted(Fine rate) {
    const Fine nearest = (rate * kRateNanosPerByte + (Fine{1} << (kFraction - 1))) >> kFraction;
    return Rate(static_cast<std::int64_t>(std::min<Fine>(nearest, kMaxDemand.value)));
  }
};

}  // namespace heliostat
