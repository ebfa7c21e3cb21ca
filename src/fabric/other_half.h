#pragma once

#include <optional>

#include "fabric/circuit.h"
#include "fabric/matching.h"

namespace heliostat {

// On a duplex fabric a change stands for a whole link, whichever direction it names. This gives the change of
// the other direction, or nothing if it disconnects a port that `matching` has free.
inline std::optional<Change> other_half(const Matching& matching, const Change& change) {
  if (change.dst != kNoTor) return Change{change.spine, change.dst, change.src};
  const TorId peer = matching.dst_of(change.src);
  return peer == kNoTor ? std::nullopt : std::optional(Change{change.spine, peer, kNoTor});
}

}  // namespace heliostat
