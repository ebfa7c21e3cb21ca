// The [static], [rotor] and [demand_aware] sections of a fabric file.
#pragma once

#include <vector>

#include "base/id_limits.h"
#include "base/units.h"
#include "fabric/fibre.h"

namespace heliostat {

inline constexpr std::size_t kMaxStaticSpines = 64;
inline constexpr std::size_t kMaxRotorSpines = 128;
inline constexpr std::size_t kMaxDemandAwareSpines = 256;
static_assert(kMaxStaticSpines + kMaxRotorSpines + kMaxDemandAwareSpines == kMaxSpines);

// The destination of each source ToR, or kNoTor.
using PortMap = std::vector<TorId>;

struct StaticSpines {
  std::size_t spines = 16;
  std::vector<PortMap> matchings;  // The operator's own, one a spine. Empty means generated.

  static void keys(auto& self, auto& key) {
    key("spines", self.spines, 0, kMaxStaticSpines, "Number of static spines");
  }
};

struct RotorSpines {
  std::size_t spines = 32;
  Duration slot = 5us;
  Duration dark = 500ns;
  // The operator's own, by spine, then slot. Empty means generated.
  std::vector<std::vector<PortMap>> matchings;

  static void keys(auto& self, auto& key) {
    key("spines", self.spines, 0, kMaxRotorSpines, "Number of rotor spines");
    key("slot_ns", self.slot, 100ns, 10ms, "Length of a slot, its dark time included");
    key("dark_ns", self.dark, 0ns, 10ms, "Dark time at the start of each slot");
  }
};

struct DemandAwareSpines {
  std::size_t spines = 16;
  std::size_t ports = 0;
  CablingChoice cabling;
  bool duplex = false;
  Duration reconfiguration = 10ms;
  bool overlapping_moves = true;
  Duration lock{};
  Duration move_jitter{};
  std::int64_t failed_moves_percent = 0;
  Duration port_failure_period{};
  Duration port_repair = 1s;

  // Whether, with this many ToRs, a spine is anything but one device that has them on its ports in order.
  [[nodiscard]] bool needs_cabling(std::size_t tors) const {
    return spines > 0 && (cabling.own || (ports > 0 && ports < tors));
  }
  // The least time in which a moved circuit can carry traffic again: the floor of retarget time.
  [[nodiscard]] Duration shortest_dark() const { return reconfiguration + lock; }
  // From the start of a move until its circuit carries traffic, unless the move fails.
  [[nodiscard]] Duration longest_dark() const { return shortest_dark() + move_jitter; }

  static void keys(auto& self, auto& key) {
    key("spines", self.spines, 0, kMaxDemandAwareSpines, "Number of demand-aware spines");
    key("ports", self.ports, 0, kMaxDevicePorts, "Inputs, and outputs, of one device; 0 for no limit");
    key("cabling", self.cabling, "How a spine is built of devices with fewer ports than there are ToRs");
    key("duplex", self.duplex, "Whether each circuit comes with its reverse, on the same spine");
    key("reconfiguration_us", self.reconfiguration, 1us, 10s, "How long a moved circuit is dark");
    key("overlapping_moves", self.overlapping_moves,
        "Whether a switch may start a move while another is under way");
    key("lock_us", self.lock, 0us, 60s, "Further time that transceivers take to lock, once they have light");
    key("move_jitter_us", self.move_jitter, 0us, 10s, "Most that a move takes beyond `reconfiguration_us`");
    key("failed_moves_percent", self.failed_moves_percent, 0, 90,
        "Chance that an emulated move fails, while the rest of its batch succeeds");
    key("port_failure_period_ms", self.port_failure_period, 0ms, 24h,
        "Mean time between port failures on each emulated spine; 0 for none");
    key("port_repair_ms", self.port_repair, 1ms, 24h, "How long such a port stays failed");
  }
};

}  // namespace heliostat
