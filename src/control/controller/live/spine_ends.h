#pragma once

#include <algorithm>

#include "fabric/matching.h"
#include "protocol/switch_control.h"

namespace heliostat {

// What the leader knows of the ToRs at one demand-aware spine.
struct SpineEnds {
  // Whether the ToR has no carrier, and no light is on its way that might bring one.
  [[nodiscard]] bool stays_without_carrier(TorId tor) const {
    if (!std::ranges::binary_search(status->no_carrier, tor)) return false;
    const TorId src = wiring->src_of(tor);
    return src == kNoTor || std::ranges::binary_search(status->deaf, tor) ||
           std::ranges::binary_search(status->failed, SwitchPort{src, false}) ||
           std::ranges::binary_search(status->failed, SwitchPort{tor, true});
  }

  SpineId spine;
  const SwitchStatus* status = nullptr;  // The newest.
  const Matching* wiring = nullptr;      // As committed.
  bool answers = false;
  bool serves = false;
  bool emptied = false;  // It is drained, and safe to switch off.
};

}  // namespace heliostat
