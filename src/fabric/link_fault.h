#pragma once

#include <optional>
#include <vector>

#include "base/id_limits.h"

namespace heliostat {

// Consecutive ToRs that have lost their links to a static, rotor or packet switch. If those are all of the
// ToRs, the switch is dead. With no switch, the ToRs themselves are.
struct LinkFault {
  std::optional<SpineId> spine;
  TorId first;
  TorId last;

  [[nodiscard]] bool well_formed() const { return first <= last && is_tor(last); }
  friend auto operator<=>(const LinkFault&, const LinkFault&) = default;
};

// Sorted.
using LinkFaults = std::vector<LinkFault>;

}  // namespace heliostat
