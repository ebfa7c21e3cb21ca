#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace heliostat {

// The sorts of packet that a firewall is likely to treat differently. Those of IPv6 follow those of IPv4.
enum class PacketSort : std::uint8_t { kTransit, kOpening, kTcp, kOther };
inline constexpr std::size_t kSortsInFamily = 4;
template <class T>
using BySort = std::array<T, 2 * kSortsInFamily>;

// The bytes that came to a ToR by some way in one period, and how many of them surely did not pass its
// firewall.
struct RackArrivals {
  Bytes came;
  Bytes lost;
};

// Finds the circuit interfaces whose packets the ToR's firewall drops, though it passes them from the static
// ones. It has no I/O or clock.
//
// An uplink that keeps losing most of one sort is closed briefly, so that the traffic comes by the static
// interfaces. If it passes there, the uplink is tried again after a longer time each round, until that sort
// passes. If it is lost there too, or does not come, so much loss is excused for a longer time each round.
class FirewallWatch {
 public:
  // What an uplink is not to be sent.
  struct Closure {
    bool ipv4 = false;
    bool ipv6 = false;
    bool transit = false;
    bool certain = false;  // The loss has come back after a trial.
  };

  explicit FirewallWatch(std::size_t uplinks = 0) : uplinks_(uplinks) {}

  // Takes one period's counts. Those of `statics` are only of traffic that has lately come by a circuit.
  void take(Time now, const std::vector<BySort<RackArrivals>>& uplinks, const BySort<RackArrivals>& statics);
  [[nodiscard]] Closure closure(Time now, std::uint32_t uplink) const;

 private:
  struct Suspicion {
    int bad_periods = 0;  // With no good one between them.
    std::size_t closures = 0;
    Bytes lost;  // In the worst of those periods.
    Time lost_at = kLongAgo;
    Time closed_until = kLongAgo;
    bool on_trial = false;    // Until the first period after a closure.
    RackArrivals by_statics;  // During the closures.
  };
  struct Excuse {
    Time until = kLongAgo;
    Duration length{};
    Bytes most_lost;  // In a period.
  };

  static bool is_cleared(Time now, Suspicion& suspicion, RackArrivals statics);
  static void judge(Time now, Suspicion& suspicion, RackArrivals passage);

  std::vector<BySort<Suspicion>> uplinks_;
  BySort<Excuse> excuses_;
};

}  // namespace heliostat
