#pragma once

#include <cstdint>
#include <limits>

#include "base/enum_names.h"
#include "base/ids.h"

namespace heliostat {

// A ToR's interface to a demand-aware spine. Many have carrier only while a circuit brings them light.
// With kUnlisted the agent drives no ToR at all, so light is all that a circuit can be asked for.
enum class InterfaceState : std::uint8_t { kUp, kNoCarrier, kDown, kUnlisted };
constexpr auto enum_names(InterfaceState) {
  return std::to_array<std::string_view>({"up", "no carrier", "down", "unlisted"});
}

// The packets that a ToR can take from a circuit. By default, all that are for it.
struct Intake {
  static constexpr std::uint16_t kAnySize = std::numeric_limits<std::uint16_t>::max();

  std::uint16_t mtu = kAnySize;
  bool ipv4 = true;
  bool ipv6 = true;
  InterfaceState interface = InterfaceState::kUp;  // One that is down cannot send either.
  bool transit = false;  // A real ToR also takes packets for other ToRs, and sends them on.
  // The ToRs that it has no working route to. ToRs share these bits, so that the size of a message stays
  // fixed.
  std::uint64_t unrouted = 0;
  bool narrow =
      false;  // Its always-on network brings it larger packets than `mtu`, or IPv6 that this refuses.

  static constexpr std::uint64_t bit_of(TorId tor) { return std::uint64_t{1} << (tor.value % 64U); }

  static constexpr Intake nothing(InterfaceState interface = InterfaceState::kDown) {
    return {0, false, false, interface};
  }
  [[nodiscard]] bool any() const { return ipv4 || ipv6; }

  friend bool operator==(const Intake&, const Intake&) = default;
};

}  // namespace heliostat
