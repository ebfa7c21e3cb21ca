// The least that a circuit must carry to be wanted.
#pragma once

#include "planner/demand_book.h"
#include "planner/packet_paths.h"

namespace heliostat::planning {

// A circuit is worth the load that it takes off the rotors and static spines, at what that load costs there.
// So the bar starts at the threshold, and falls to almost nothing as those paths fill up, in the whole fabric
// or at one end. A pair is held to the lower bar of its two ends.
class Bars {
 public:
  explicit Bars(const Fabric& fabric);

  [[nodiscard]] Rate at(End end) const { return bars_[end]; }
  [[nodiscard]] Rate of(TorPair pair) const { return std::min(at(sender(pair.src)), at(receiver(pair.dst))); }

  // Follows the load that the planned circuits leave. Adds the senders that may now have a pair over its bar.
  void update(const DemandBook& demand, std::vector<TorId>& to_review);

 private:
  static constexpr std::int64_t kFull = 1024;

  [[nodiscard]] Rate bar_at_fill(std::int64_t fill) const;

  PacketPaths paths_;
  Rate threshold_;
  Rate lowest_;
  IdVector<End, ShortRate> bars_;
  IdVector<End, std::int16_t> fills_;  // From which each bar was set, out of kFull.
};

}  // namespace heliostat::planning
