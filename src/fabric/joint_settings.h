// Each process reads the fabric file when it starts, and judges its peers by that. Most settings may differ
// among them while they restart one by one. These may not, or only by a little.
#pragma once

#include <string_view>

#include "base/units.h"

namespace heliostat {

struct Fabric;

struct JointSettings {
  Duration heartbeat{};
  Duration quiet_after{};
  Duration report_period{};
  Duration stale_after{};
  bool duplex = false;
  std::uint32_t wiring = 0;  // A checksum.

  static JointSettings of(const Fabric& fabric);
};

// The keys that keep a process with `others` from working beside controllers with `leading`, which a restart
// reaches first. Empty if none do.
std::string_view clashing_keys(const JointSettings& leading, const JointSettings& others);

}  // namespace heliostat
