#pragma once

#include <cstdint>
#include <limits>

namespace heliostat {

// The packets that a ToR can take from a circuit. By default, all.
struct Intake {
  static constexpr std::uint16_t kAnySize = std::numeric_limits<std::uint16_t>::max();

  std::uint16_t mtu = kAnySize;
  bool ipv4 = true;
  bool ipv6 = true;

  static constexpr Intake nothing() { return {0, false, false}; }
  [[nodiscard]] bool any() const { return ipv4 || ipv6; }

  friend bool operator==(const Intake&, const Intake&) = default;
};

}  // namespace heliostat
