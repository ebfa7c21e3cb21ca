// The fibres of the demand-aware spines, as someone would lay them.
#pragma once

#include <memory>
#include <vector>

#include "base/enum_names.h"
#include "base/ids.h"

namespace heliostat {

inline constexpr std::size_t kMaxDevicePorts = 32768;
inline constexpr std::size_t kMaxDevicesInSpine = 512;

// An input or an output of a device, by the number that the device gives it. The two are numbered apart.
struct DevicePort {
  DeviceId device;
  std::uint16_t port = 0;

  friend auto operator<=>(DevicePort, DevicePort) = default;
};

// One end of a fibre: a ToR, or else a device's port.
struct FibreEnd {
  TorId tor = kNoTor;
  DevicePort at;

  [[nodiscard]] bool is_tor() const { return tor != kNoTor; }
  friend auto operator<=>(FibreEnd, FibreEnd) = default;
};

// Light enters at `from` and leaves at `to`.
struct Fibre {
  SpineId spine;
  FibreEnd from;
  FibreEnd to;

  friend auto operator<=>(const Fibre&, const Fibre&) = default;
};

// How a spine is built from devices that each have fewer ports than there are ToRs.
enum class CablingPattern : std::uint8_t { kTwoStage, kSpread, kPods };
constexpr auto enum_names(CablingPattern) {
  return std::to_array<std::string_view>({"two_stage", "spread", "pods"});
}

// The value of `demand_aware.cabling`.
struct CablingChoice {
  CablingPattern pattern = CablingPattern::kTwoStage;
  // The operator's own fibres, checked and sorted, which stand in place of the pattern. Copies share them.
  std::shared_ptr<const std::vector<Fibre>> own;
};

}  // namespace heliostat
