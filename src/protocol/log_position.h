// Where an entry is in the replicated log.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace heliostat {

using LogIndex = std::uint64_t;  // Counts entries from 1.

// Terms and indexes never get near this, so counting on from one that was decoded cannot overflow.
inline constexpr std::uint64_t kMostCount = std::uint64_t{1} << 62;

// Ordered by how up to date a log that ends here is.
struct LogPosition {
  Token term;
  LogIndex index = 0;

  [[nodiscard]] bool well_formed() const { return term.value < kMostCount && index < kMostCount; }
  friend auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

}  // namespace heliostat
