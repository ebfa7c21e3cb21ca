// Circuits on demand-aware spines, and changes to them.
#pragma once

#include <vector>

#include "base/id_limits.h"
#include "base/units.h"

namespace heliostat {

// Joins the transmit port of `src` to the receive port of `dst` on one spine.
struct Circuit {
  SpineId spine;
  TorId src;
  TorId dst;

  [[nodiscard]] bool well_formed() const { return is_tor(src) && is_tor(dst) && src != dst; }
  friend auto operator<=>(const Circuit&, const Circuit&) = default;
};

// Points the transmit port of `src` at `dst`, displacing whatever holds either port. kNoTor disconnects it.
struct Change {
  SpineId spine;
  TorId src;
  TorId dst;

  [[nodiscard]] bool well_formed() const { return is_tor(src) && dst != kAllTors && src != dst; }
  friend auto operator<=>(const Change&, const Change&) = default;
};

// On one spine, the port that a ToR transmits to, or the one that it receives from.
struct SwitchPort {
  TorId tor;
  bool receives = false;

  [[nodiscard]] bool well_formed() const { return is_tor(tor); }
  friend auto operator<=>(const SwitchPort&, const SwitchPort&) = default;
};

// Changes that commit together, as one epoch, and apply in order.
struct Stage {
  std::vector<Change> changes;
  bool blackout = false;  // Every circuit of each spine named goes dark, moved or not.
};

}  // namespace heliostat
