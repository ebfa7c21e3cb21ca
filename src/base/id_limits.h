#pragma once

#include <cstddef>

#include "base/ids.h"

namespace heliostat {

inline constexpr std::size_t kMaxTors = 32768;
inline constexpr std::size_t kMaxSpines = 448;  // Of all three kinds.
inline constexpr std::size_t kMaxDevices = 32768;
inline constexpr std::size_t kMaxReplicas = 16;

// The ids that a decoded value may hold. kNoTor and kAllTors always pass, so a struct with a field in
// which they make no sense rules them out in its well_formed(), with is_tor().
struct IdLimits {
  std::size_t tors = kMaxTors;
  std::size_t spines = kMaxSpines;
  std::size_t hosts = kMaxTors;

  [[nodiscard]] bool allows(TorId id) const { return id.value < tors || id >= kAllTors; }
  [[nodiscard]] bool allows(SpineId id) const { return id.value < spines; }
  [[nodiscard]] bool allows(HostId id) const { return id.value < hosts; }
  // A cabling may skip numbers, so only Cabling::spine_of() says whether a device exists.
  [[nodiscard]] static bool allows(DeviceId id) { return id.value < kMaxDevices; }
  [[nodiscard]] static bool allows(ReplicaId id) { return id.value < kMaxReplicas; }
  [[nodiscard]] static bool allows(const auto& /*unbounded*/) { return true; }
};

constexpr bool is_tor(TorId id) { return id < kAllTors; }

}  // namespace heliostat
