// The steps of a retarget that a ToR can tell apart with no common clock.
#pragma once

#include <algorithm>

#include "base/enum_names.h"
#include "protocol/link.h"

namespace heliostat {

enum class RetargetStep : std::uint8_t {
  kControl,  // The report, planning, the commit, and every trip across the network.
  kRelease,  // The switch waits for ToRs to give up the ports.
  kDevice,   // It moves the port, until the device says that there is light.
  kInstall,  // The ToR puts the circuit to use.
};
constexpr auto enum_names(RetargetStep) {
  return std::to_array<std::string_view>({"control", "release", "device", "install"});
}
using RetargetStepTimes = EnumArray<RetargetStep, Duration>;

// The steps add up to `whole`. A move may begin before its need, as on a guess, so the later ones come first.
inline RetargetStepTimes split_retarget(Duration whole, const MoveTimes& move, Duration install) {
  using enum RetargetStep;
  RetargetStepTimes times;
  Duration left = std::max(whole, Duration());
  for (const auto& [step, span] :
       {std::pair(kInstall, install), {kDevice, move.dark}, {kRelease, move.release_wait}})
    left -= times[step] = std::clamp(span, Duration(), left);
  times[kControl] = left;
  return times;
}

// Of the needs that have waited for a circuit since a host started.
struct RetargetStepTotals {
  std::uint64_t needs = 0;
  RetargetStepTimes sums;
};

}  // namespace heliostat
