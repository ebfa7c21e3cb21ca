// Reads fault files (TOML).
#pragma once

#include <filesystem>
#include <vector>

#include "base/enum_names.h"
#include "base/result.h"
#include "fabric/drain.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "fabric/reservation.h"

namespace heliostat {

enum class FaultAction : std::uint8_t {
  kKill,
  kStop,
  kPause,
  kResume,
  kIsolate,
  kHeal,
  kRestart,
  kRestartEmpty,
  kRestartOld,
  kDrain,
  kUndrain,
  kReserve,
  kRelease,
  kLosePackets
};
constexpr auto enum_names(FaultAction) {
  return std::to_array<std::string_view>({"kill", "stop", "pause", "resume", "isolate", "heal", "restart",
                                          "restart-empty", "restart-old", "drain", "undrain", "reserve",
                                          "release", "lose-packets"});
}

struct Fault {
  Duration at{};  // From the start of the trace.
  FaultAction action = FaultAction::kKill;
  std::optional<NodeId>
      target;  // Empty means the leader. For a device or a port, it is the switch that drives it.
  std::optional<Drain> part;                   // Of a drain or an undrain, which the leader is asked for.
  std::optional<DeviceId> device;              // If set, this is what is hit, and not the target.
  std::optional<TorId> port;                   // Likewise: the port that this ToR transmits to.
  Factor percent;                              // Of that port's packets, for kLosePackets.
  std::shared_ptr<const Reserve> reservation;  // To make or release. Its repeats share it.
  bool force = false;                          // Of a drain.

  [[nodiscard]] bool is_request() const { return part || reservation; }
};

// In time order, then file order.
Result<std::vector<Fault>> load_faults(const std::filesystem::path& path, const Fabric& fabric,
                                       const Layout& layout);

}  // namespace heliostat
