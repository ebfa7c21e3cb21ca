#pragma once

#include <cstdint>

namespace heliostat {

// The two servers of a flow, each numbered from 0 under its ToR. A flow between whole racks has none.
struct ServerEnds {
  static constexpr std::int64_t kMostPerTor = UINT16_MAX;

  std::uint16_t src = 0;
  std::uint16_t dst = 0;
  std::uint16_t per_tor = 0;

  [[nodiscard]] constexpr bool named() const { return per_tor > 0; }
  friend constexpr auto operator<=>(const ServerEnds&, const ServerEnds&) = default;
};

}  // namespace heliostat
