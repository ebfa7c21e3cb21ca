#pragma once

#include <deque>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Remembers which of a host's racks dropped how much in each second, so that an operator can ask afterwards.
// A second without drops takes no memory.
class DropHistory {
 public:
  // Each is one rack's drops in one second. They take 4 MiB, and last a host of one rack for 36 hours.
  static constexpr std::size_t kMostEntries = 1 << 17;
  static constexpr std::size_t kMostRacksMeasured = 8;

  DropHistory(Time now, TorId first, std::size_t tors) : first_(first), counted_(tors), known_since_(now) {}

  // Reads the driver's counters, unless it has in the last second.
  void note(Time now, const TorDriver& driver);
  // The racks that dropped anything after `from` and until `to`, in order. Empty if it knows nothing of then.
  [[nodiscard]] std::optional<std::vector<RackDrops>> between(Time from, Time to) const;
  void measure(Time now, std::vector<Metric>& metrics) const;

 private:
  struct Entry {
    Time until;
    RackDrops drops;
  };

  TorId first_;
  std::vector<DropCounters> counted_;  // By ToR.
  ByteCounter total_;
  Time known_since_;
  Time noted_at_ = kLongAgo;
  std::deque<Entry> entries_;
};

}  // namespace heliostat
