#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace heliostat::planning {

// The account of one call to plan(): the work done, in units of about 20 ns, and when to come back.
struct Effort {
  Time now;
  std::int64_t limit = 0;
  std::int64_t work = 0;
  Time next = kNever;

  [[nodiscard]] bool spent() const { return work >= limit; }
  void resume_at(Time when) { next = std::min(next, std::max(when, now)); }
};

// What each step costs on a busy machine, where it is mostly cache misses.
inline constexpr std::int64_t kWorkPerRow = 8;
inline constexpr std::int64_t kWorkPerChangedPair = 3;
inline constexpr std::int64_t kWorkPerLit = 4;
inline constexpr std::int64_t kWorkPerReceiver = 1;  // To pass either of those on to its receiver.
inline constexpr std::int64_t kWorkPerWake = 8;
inline constexpr std::int64_t kWorkPerNeed = 5;
inline constexpr std::int64_t kWorkPerSiftedNeed = 2;
inline constexpr std::int64_t kWorkPerSearchStep = 3;
inline constexpr std::int64_t kWorkPerTrade = 12;
// Drafting a wire, and repricing what it displaces.
inline constexpr std::int64_t kWorkPerWire = 9;
// The same for a wire that displaces only idle circuits.
inline constexpr std::int64_t kWorkPerIdleWire = 3;
inline constexpr std::int64_t kWorkPerFlushedWire = 1;
// Items that are copied from one list to another, or read in a pass over a table.
inline constexpr std::int64_t kNotesPerWork = 4;

}  // namespace heliostat::planning
