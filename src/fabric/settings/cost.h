// The [cost] section of a fabric file: what a port of each kind costs to buy and to run. fabric/cost.h counts
// them.
#pragma once

#include <fmt/core.h>

#include "base/enum_names.h"
#include "fabric/settings/packet.h"

namespace heliostat {

enum class PortKind : std::uint8_t { kTor, kStatic, kRotor, kDemandAware, kPacket };
constexpr auto enum_names(PortKind) {
  return std::to_array<std::string_view>({"tor", "static", "rotor", "demand_aware", "packet"});
}

struct CostSettings {
  EnumArray<PortKind, Factor> price;
  EnumArray<PortKind, Factor> watts;

  static void keys(auto& self, auto& key) {
    constexpr EnumArray<PortKind, std::string_view> kPorts{
        {"a ToR's uplink, with its transceiver", "a port of a static spine", "a port of a rotor",
         "an input and an output of a demand-aware device",
         "a port of a packet switch, with its transceiver"}};
    for (const PortKind kind : all_values<PortKind>()) {
      key(fmt::format("{}_port_price", name_of(kind)), self.price[kind], Factor(), kOnce * 1'000'000'000,
          fmt::format("Price of {}", kPorts[kind]));
      key(fmt::format("{}_port_watts", name_of(kind)), self.watts[kind], Factor(), kOnce * 10'000,
          "Its power");
    }
  }
};

}  // namespace heliostat
