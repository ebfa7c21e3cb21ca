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
  std::int64_t allowed = 0;  // For the whole call, but for overheads.
  Time next = kNever;
  bool urgent = false;      // Something was drafted that must not wait for the work that is left.
  bool rationed = false;    // The hosts hold pairs back, since the planner is short of time.
  bool needs_wait = false;  // Some that are over the threshold were left for lack of time.

  [[nodiscard]] bool spent() const { return work >= limit; }
  void resume_at(Time when) { next = std::min(next, std::max(when, now)); }
  // For work that does not count toward the limit.
  void add_overhead(std::int64_t units) {
    work += units;
    limit += units;
  }
};

inline constexpr Duration kTimePerWork = 20ns;
// What a unit takes in a live leader, in percent of that. There the caches are cold, and rows bring work that
// no budget counts. Rehearsals charge by these. See journal/rehearsal-costs.md.
inline constexpr std::int64_t kCostOfBoardsWork = 300;
inline constexpr std::int64_t kCostOfPlacersWork = 150;
// `helios` solves for milliseconds on end, so its caches are warm.
inline constexpr std::int64_t kCostOfHeliosWork = 150;

// What each step costs, as planner_bench measures it.
inline constexpr std::int64_t kWorkPerRow = 3;
inline constexpr std::int64_t kWorkPerBookedRow = 4;
inline constexpr std::int64_t kWorkPerFit = 1;  // As much again for duplex links, and for a cabling.
inline constexpr std::int64_t kWorkPerSwap = 8;
inline constexpr std::int64_t kWorkPerNeed = 3;
inline constexpr std::int64_t kWorkPerSearchStep = 2;
inline constexpr std::int64_t kWorkPerTrade = 8;
inline constexpr std::int64_t kWorkPerCircuit = 2;
// The placer's, and the board's as it follows.
inline constexpr std::int64_t kWorkPerCopiedSide = 1;
inline constexpr std::int64_t kWorkPerRowRead = 4;
inline constexpr std::int64_t kWorkPerSwapAhead = 16;
inline constexpr std::int64_t kWorkPerStoredRow = 4;
inline constexpr std::int64_t kWorkPerReplayedCircuit = 3;
// The pairs of a row, and items that are copied from one list to another.
inline constexpr std::int64_t kItemsPerWork = 2;

}  // namespace heliostat::planning
