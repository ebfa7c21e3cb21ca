#pragma once

#include "emulation/feeders/notice_player.h"
#include "experiment/results/summary.h"

namespace heliostat {

// Adds "notices" to a summary if any were told, and says on standard error if some were lost.
inline void add_notices(const NoticeTally& tally, Json& summary) {
  if (tally.told == 0) return;
  summary["notices"] = {{"told", tally.told}, {"lost", tally.lost}};
  if (tally.lost > 0)
    fmt::print(stderr, "note: the controller did not take {} notices: {}\n", tally.lost, tally.why_lost);
}

}  // namespace heliostat
