// The least that a circuit must carry to be wanted.
#pragma once

#include "control/planner/advisers/loads.h"
#include "control/planner/effort.h"
#include "control/planner/packet_paths.h"
#include "control/planner/rows.h"

namespace heliostat::planning {

// A circuit is worth the load that it takes off the rotors and static spines, at what that load costs there.
// So the bar starts at the threshold, and falls to almost nothing as those paths fill up, in the whole fabric
// or at one side. A pair is held to the lower bar of its two sides.
class Bars {
 public:
  explicit Bars(const Fabric& fabric);

  [[nodiscard]] Worth at(Side side) const { return bars_[side]; }
  [[nodiscard]] Worth of(TorPair pair) const {
    const Worth least = (expecting_[pair.src] | expecting_[pair.dst]) != 0 ? beside_guesses_ : 0;
    return std::max(std::min(at(sender(pair.src)), at(receiver(pair.dst))), least);
  }
  // Whether the pair's traffic queues for lack of a circuit.
  [[nodiscard]] bool overloaded(TorPair pair, const Loads& loads) const {
    return std::max(fill_at(sender(pair.src), loads, 100), fill_at(receiver(pair.dst), loads, 100)) == kFull;
  }

  // A light pair that takes a port between two phases of a job keeps the next phase from being lit ahead. So
  // for a second or two after a guess, the bar at its ToRs is no lower than what that costs.
  void expect_traffic(TorPair pair) { expecting_[pair.src] = expecting_[pair.dst] = 2; }

  // Follows the loads. Adds the senders that may now have a pair over its bar.
  void update(Effort& effort, Loads& loads, WorkList<TorId>& to_book);

 private:
  static constexpr std::int64_t kFull = 1024;

  // What every ToR has, on average.
  struct Shared {
    Rate relayed;  // For others.
    Rate spread;   // With that.
    Rate named;
  };

  static std::int64_t fill_of(Rate load, Rate usable);
  [[nodiscard]] std::int64_t fill_at(Side side, const Loads& loads, std::int64_t usable_percent) const;
  [[nodiscard]] std::int64_t fabric_fill(std::int64_t usable_percent) const;
  [[nodiscard]] Worth bar_at_fill(std::int64_t fill) const;

  PacketPaths paths_;
  Rate rotor_hops_;
  Rate link_;
  WorthScale scale_;
  Rate threshold_;
  Rate lowest_;
  Worth beside_guesses_;
  IdVector<TorId, std::uint8_t> expecting_;  // For so many more seconds.
  Shared shared_;
  Time next_second_ = kLongAgo;
  // The loads that all sides share, when every side was last looked at.
  std::int64_t fabric_fill_ = 0;
  std::int64_t shared_fill_ = 0;
  IdVector<Side, std::int16_t> bars_;
  IdVector<Side, std::int16_t> fills_;  // From which each bar was set, out of kFull.
};

}  // namespace heliostat::planning
