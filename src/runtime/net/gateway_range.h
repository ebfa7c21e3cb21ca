#pragma once

#include <array>
#include <optional>

#include "fabric/layout.h"

namespace heliostat {

constexpr NodeId gateway_numbered(std::size_t index) {
  return {Role::kGateway, static_cast<std::uint32_t>(index)};
}

// Gateways with consecutive numbers.
struct GatewayRange {
  std::size_t first = 0;
  std::size_t count = 0;

  // A host's gateways in order of preference. Hosts that have the same first differ in their second.
  [[nodiscard]] constexpr NodeId preferred(HostId host, std::size_t preference) const {
    std::size_t index = host.value;
    if (preference > 0) index += 1 + (host.value / count + preference - 1) % (count - 1);
    return gateway_numbered(first + (index % count));
  }
};

// The gateways that a host and a switch use now. All goes by the first, and what a need waits for goes by the
// second too. A host puts this into each frame, as it is in memory.
class GatewayPair {
 public:
  static constexpr std::size_t kSize = 2;

  [[nodiscard]] std::optional<NodeId> at(std::size_t place) const {
    return indexes_.at(place) == kNone ? std::nullopt : std::optional(gateway_numbered(indexes_.at(place)));
  }
  [[nodiscard]] std::optional<NodeId> first() const { return at(0); }
  // Does nothing if there are two already.
  void add(NodeId gateway) {
    if (indexes_[1] == kNone && gateway != first())
      indexes_.at(first() ? 1 : 0) = static_cast<std::uint16_t>(gateway.index);
  }
  [[nodiscard]] GatewayPair only(const std::predicate<NodeId> auto& keeps) const {
    GatewayPair kept;
    for (std::size_t place = 0; place < kSize; ++place) {
      if (const std::optional<NodeId> gateway = at(place); gateway && keeps(*gateway)) kept.add(*gateway);
    }
    return kept;
  }
  friend bool operator==(GatewayPair, GatewayPair) = default;

 private:
  static constexpr std::uint16_t kNone = 0xffff;

  std::array<std::uint16_t, kSize> indexes_{kNone, kNone};
};

}  // namespace heliostat
