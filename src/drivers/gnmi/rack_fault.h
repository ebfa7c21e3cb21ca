// How one of the emulated devices of a `heliostat device` process is made to fail.
#pragma once

#include <csignal>
#include <cstdint>
#include <utility>

namespace heliostat {

enum class RackFault : std::uint8_t {
  kPowerOff,  // It forgets its circuits and its master, and its connections close.
  kPowerOn,   // If it has power already, it thaws, and only its gNMI server restarts.
  kFreeze,    // It reads nothing, and no mirror turns. The kernel still takes connections for it.
  kThaw,
};

// It travels as the value of a real-time signal. Those queue in order, even before the process is ready.
struct RackFaultOrder {
  static constexpr int kFaults = 4;

  static int signal() { return SIGRTMIN + 3; }
  static RackFaultOrder of(unsigned value) {
    return {value / kFaults, static_cast<RackFault>(value % kFaults)};
  }
  [[nodiscard]] int value() const { return (static_cast<int>(place) * kFaults) + std::to_underlying(fault); }

  std::size_t place = 0;  // Among the process's addresses, from 0.
  RackFault fault{};
};

}  // namespace heliostat
