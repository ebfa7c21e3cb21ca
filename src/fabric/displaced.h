// Which circuits a change takes dark by taking their ports. The leader and the planner both go by this.
#pragma once

#include <optional>

#include "fabric/wiring.h"

namespace heliostat {

// Calls `take(src, dst)` for each, on one spine: none, one or two. `dst_of` and `src_of` say who holds a
// port.
void for_each_displaced(TorId src, TorId dst, const auto& dst_of, const auto& src_of, const auto& take) {
  const TorId held = dst_of(src);
  if (held == dst) return;
  if (held != kNoTor) take(src, held);
  if (const TorId rival = dst != kNoTor ? src_of(dst) : kNoTor; rival != kNoTor) take(rival, dst);
}

// The same for a wiring, with `take(circuit)`.
void for_each_displaced(const Wiring& wiring, const Change& change, const auto& take) {
  const Matching& matching = wiring[change.spine];
  for_each_displaced(
      change.src, change.dst, [&](TorId src) { return matching.dst_of(src); },
      [&](TorId dst) { return matching.src_of(dst); },
      [&](TorId src, TorId dst) { take(Circuit{change.spine, src, dst}); });
}

inline std::optional<Circuit> first_displaced(const Wiring& wiring, const Change& change) {
  std::optional<Circuit> first;
  for_each_displaced(wiring, change, [&](const Circuit& circuit) { first = first.value_or(circuit); });
  return first;
}

inline bool removes_a_circuit(const Wiring& wiring, const Change& change) {
  return first_displaced(wiring, change).has_value();
}

}  // namespace heliostat
