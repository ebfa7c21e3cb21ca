#include "control/controller/live/stall_watch.h"

#include <algorithm>

namespace heliostat {

// `stuck_after` is raised for a slow network, and `report_period` for a slow loop.
StallWatch::StallWatch(const Fabric& fabric)
    : ask_after_(fabric.control.report_period / 2),
      patience_(std::max(3 * ask_after_, fabric.control.stuck_after / 4)),
      least_allowance_(std::chrono::ceil<std::chrono::microseconds>(patience_ / 9)),
      room_(static_cast<std::int64_t>((fabric.demand_aware.spines + 2) / 4)),
      called_in_(fabric.spine_count()),
      switches_(fabric.spine_count()),
      slow_until_(fabric.spine_count(), kLongAgo),
      allowances_(fabric.spine_count(), least_allowance_) {}

StallWatch::Step StallWatch::advance(Time now, SpineId spine, bool busy, bool device_silent) {
  Silence& silence = switches_[spine];
  const bool called = std::exchange(called_in_[spine], roll_calls_) != roll_calls_;
  if (silence.stalled) note_length(now, spine, device_silent);
  if (now >= slow_until_[spine]) slow_until_[spine] = kLongAgo;
  if (!(busy || slow(spine)) || silence.stalled) return {.ask = called};
  if (!device_silent) {
    const Duration allowance = slow(spine) ? allowances_[spine] : patience_;
    if (silence.ask_at == kNever) silence.ask_at = now + std::min(allowance, ask_after_);
    if (now < silence.ask_at) return {.ask = called, .next = silence.ask_at};
    const bool ask = silence.overdue_at == kNever;
    if (ask) {
      silence.overdue_at = now + std::max(allowance, 2 * round_trip_);
      silence.long_at = now + std::max(patience_, 2 * round_trip_);
    }
    if (now < silence.overdue_at) return {.ask = ask || called, .next = silence.overdue_at};
  }
  if (room_ <= 0 && silence.roll_call == 0) {
    silence.roll_call = ++roll_calls_;
    answered_ = false;
    return {.next = now};  // The others are asked in their turn.
  }
  if (room_ <= 0 && !answered_) return {};
  --room_;
  silence.stalled = true;
  note_length(now, spine, device_silent);
  return {.stalled = true};
}

void StallWatch::note_length(Time now, SpineId spine, bool device_silent) {
  if (!device_silent && now < switches_[spine].long_at) return;
  switches_[spine].was_long = true;
  slow_until_[spine] = now + kSlowFor;
}

bool StallWatch::reset(SpineId spine) {
  const Silence silence = std::exchange(switches_[spine], {});
  if (!silence.stalled) return false;
  ++room_;
  Duration& allowance = allowances_[spine];
  allowance = std::clamp(silence.was_long ? allowance / 2 : allowance * 2, least_allowance_, patience_);
  return true;
}

}  // namespace heliostat
