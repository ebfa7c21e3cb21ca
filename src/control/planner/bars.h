// The least that a circuit must carry to be wanted.
#pragma once

#include "control/planner/demand_book.h"
#include "control/planner/packet_paths.h"

namespace heliostat::planning {

// A circuit is worth the load that it takes off the rotors and static spines, at what that load costs there.
// So the bar starts at the threshold, and falls to almost nothing as those paths fill up, in the whole fabric
// or at one end. A pair is held to the lower bar of its two ends.
class Bars {
 public:
  explicit Bars(const Fabric& fabric);

  [[nodiscard]] Rate at(End end) const { return bars_[end]; }
  [[nodiscard]] Rate of(TorPair pair) const {
    const Rate least = (expecting_[pair.src] | expecting_[pair.dst]) != 0 ? beside_guesses_ : Rate();
    return std::max(std::min(at(sender(pair.src)), at(receiver(pair.dst))), least);
  }

  // A light pair that takes a port between two phases of a job keeps the next phase from being lit ahead. So
  // for a second or two after a guess, the bar at its ToRs is no lower than what that costs.
  void expect_traffic(TorPair pair) { expecting_[pair.src] = expecting_[pair.dst] = 2; }

  // Follows the load that the planned circuits leave. Adds the senders that may now have a pair over its bar.
  // Returns the work.
  std::int64_t update(Time now, DemandBook& demand, std::vector<TorId>& to_review);

 private:
  static constexpr std::int64_t kFull = 1024;

  [[nodiscard]] Rate bar_at_fill(std::int64_t fill) const;

  PacketPaths paths_;
  Rate threshold_;
  Rate lowest_;
  Rate beside_guesses_;
  IdVector<TorId, std::uint8_t> expecting_;  // For so many more seconds.
  Time next_second_ = kLongAgo;
  // The loads that all ends share, when every end was last looked at.
  std::int64_t fabric_fill_ = 0;
  std::int64_t shared_fill_ = 0;
  IdVector<End, ShortRate> bars_;
  IdVector<End, std::int16_t> fills_;  // From which each bar was set, out of kFull.
};

}  // namespace heliostat::planning
