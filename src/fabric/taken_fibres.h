// Whose fibres a new circuit takes, where several devices make up a spine. The leader and the planner both go
// by this, each with its own record of the bundles. For the ports, see displaced.h.
#pragma once

#include <optional>

#include "fabric/cabling.h"

namespace heliostat {

// The bundles that a circuit crosses. On a duplex fabric its link crosses one in each direction, and those
// may be the same.
struct FibreNeed {
  BundleId out;
  std::optional<BundleId> back;

  [[nodiscard]] int fibres_in(BundleId bundle) const {
    return (out == bundle ? 1 : 0) + (back == bundle ? 1 : 0);
  }
  // The first that has too few fibres for it. `left(bundle)` counts those that work and no other circuit
  // takes.
  [[nodiscard]] std::optional<BundleId> first_short(const auto& left) const {
    if (left(out) < fibres_in(out)) return out;
    return back && left(*back) < fibres_in(*back) ? back : std::nullopt;
  }
  // Removes other circuits until none is short. `evict_cheapest(bundle)` removes one from there, with its
  // whole link, or returns false if all must stay. Then so does this.
  bool make_room(const auto& left, const auto& evict_cheapest) const {
    while (const std::optional<BundleId> full = first_short(left)) {
      if (!evict_cheapest(*full)) return false;
    }
    return true;
  }
};

}  // namespace heliostat
