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
inline constexpr std::int64_t kWorkPerChangedPair = 4;
inline constexpr std::int64_t kTorsPerWork = 4;  // In a pass over the bars.
inline constexpr std::int64_t kWorkPerSkimmedRow = 6;
inline constexpr std::int64_t kWorkPerRushedPair = 2;
inline constexpr std::int64_t kWorkPerLit = 5;
inline constexpr std::int64_t kWorkPerWake = 8;
inline constexpr std::int64_t kWorkPerNeed = 5;
inline constexpr std::int64_t kWorkPerSearchStep = 3;
inline constexpr std::int64_t kWorkPerTrade = 12;
// Drafting a wire, repricing what it displaces, and putting it in a stage.
inline constexpr std::int64_t kWorkPerWire = 10;
// The same, need included, for a wire that displaces only idle circuits.
inline constexpr std::int64_t kWorkPerIdleWire = 6;

}  // namespace heliostat::planning
