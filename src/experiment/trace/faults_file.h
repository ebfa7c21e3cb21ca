// Reads fault files (TOML).
#pragma once

#include <filesystem>
#include <vector>

#include "base/enum_names.h"
#include "base/result.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"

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
  kRestartOld
};
constexpr auto enum_names(FaultAction) {
  return std::to_array<std::string_view>(
      {"kill", "stop", "pause", "resume", "isolate", "heal", "restart", "restart-empty", "restart-old"});
}

struct Fault {
  Duration at{};  // From the start of the trace.
  FaultAction action = FaultAction::kKill;
  std::optional<NodeId> target;  // Empty means the leader.
};

// In time order, then file order.
Result<std::vector<Fault>> load_faults(const std::filesystem::path& path, const Fabric& fabric,
                                       const Layout& layout);

}  // namespace heliostat
