// The [packet] section of a fabric file: an electrical network that is always on, and joins every pair.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace heliostat {

// A ratio, in thousandths.
using Factor = Quantity<struct FactorTag>;
inline constexpr Factor kOnce{1000};

struct PacketNetwork {
  Rate speed;
  Factor oversubscription = kOnce;

  [[nodiscard]] bool exists() const { return speed > Rate(); }
  // How much core is built for a ToR with this link.
  [[nodiscard]] Rate core_for(Rate link) const {
    return std::max(link * kOnce.value / oversubscription.value, std::min(link, Rate(1)));
  }

  static void keys(auto& self, auto& key) {
    key("gbps", self.speed, Rate(), gbps(409600),
        "Each ToR's speed into an electrical always-on network, and out of it; 0 for none");
    key("oversubscription", self.oversubscription, kOnce, kOnce * 1000,
        "How many times the ToRs' links together exceed that network's core");
  }
};

}  // namespace heliostat
