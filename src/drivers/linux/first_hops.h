#pragma once

#include <bitset>
#include <map>
#include <span>
#include <vector>

#include "drivers/linux/steering_rules.h"

namespace heliostat {

// Chooses the flows that a Linux ToR sends over other pairs' circuits.
//
// The kernel cannot choose a link by its queue, so this moves whole buckets of flows, a few at a time. An
// uplink is lent to one destination whose own links have a queue that stands. It gives way to its own pair
// at once, and the buckets go home one by one when those links have room again.
class FirstHops {
 public:
  // As of one reading of the queues.
  struct Uplink {
    TorId dst = kNoTor;
    bool may_lend = false;  // The far end relays, and is not drained.
    bool queued = false;
    std::uint64_t unrouted = 0;  // As in the far end's Intake.
    Rate speed;
  };

  explicit FirstHops(std::size_t uplinks) : loans_(uplinks), stood_(uplinks + 1, true) {}

  // The ToR's own servers have sent so much more, by any path.
  void count(TorId dst, Bytes bytes) { sent_[dst] += bytes; }
  // Packets for these ToRs have just come back, so the route of some relay to each leads through this ToR.
  // Their relays get no more of those flows for a while. Call it before each review while wants_returns().
  void take_returns(Time now, std::vector<TorId> returned);
  [[nodiscard]] bool wants_returns() const;
  // Call it at each reading. Returns a loan for each uplink.
  std::span<const Loan> review(Time now, std::span<const Uplink> uplinks, bool statics_queued);

 private:
  [[nodiscard]] Rate rate_to(TorId dst, Duration span) const;
  [[nodiscard]] bool is_short(TorId dst, std::span<const Uplink> uplinks) const;
  [[nodiscard]] FlowBuckets lent_to(TorId dst) const;
  [[nodiscard]] bool leads_on(const Uplink& uplink, TorId dst) const;
  [[nodiscard]] TorId neediest(const Uplink& uplink, std::span<const Uplink> uplinks) const;
  void adjust(std::size_t index, std::span<const Uplink> uplinks, Duration span);

  std::vector<Loan> loans_;
  std::vector<TorId> returned_;
  std::map<std::pair<TorId, TorId>, Time> barred_until_;  // By relay and destination.
                                                          // Of the window in hand.
  Time since_ = kLongAgo;
  std::map<TorId, Bytes> sent_;
  std::vector<bool> stood_;  // For each uplink, and last the static interfaces: every reading found a queue.
};

}  // namespace heliostat
