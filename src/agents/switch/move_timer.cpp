#include "agents/switch/move_timer.h"

#include <algorithm>

namespace heliostat {

// With very quick optics, the time of the messages must not pass for the device's.
MoveTimer::MoveTimer(const Fabric& fabric) : shortest_(fabric.demand_aware.reconfiguration) {
  const Duration longest = shortest_ + fabric.demand_aware.move_jitter;
  limit_ = std::max(kSlowTimes * longest, longest + fabric.control.stuck_after);
}

void MoveTimer::sent(Time now, std::span<const PortSetting> batch) {
  if (timed_ == kNoTor) return;
  const auto last = std::ranges::find(batch.rbegin(), batch.rend(), timed_, &PortSetting::src);
  if (last == batch.rend()) return;
  // A device that is slower than the demand finishes hardly any move, so one that is overdue counts as it is.
  const bool cut_short = began_ != kNever && !setting_.blocked && last->dst != setting_.dst;
  if (cut_short && now - began_ > limit_) return finish(now, true);
  if (last->dst == kNoTor) return stop_timing();
  // A mirror that turned ahead of its commit may have been waiting for that, which is no fault of the device.
  const bool opens = setting_.blocked && *last == PortSetting{timed_, setting_.dst};
  began_ = opens ? std::max(began_, now - shortest_) : now;
  setting_ = *last;
}

void MoveTimer::finish(Time now, bool counts) {
  if (counts) {
    taken_.push_back(std::max(now - began_, 0ns));
    slow_until_ = taken_.full() && std::ranges::min(taken_) > limit_ ? now + kVerdictLasts : kLongAgo;
  }
  stop_timing();
}

void MoveTimer::stop_timing() {
  timed_ = kNoTor;
  setting_ = {kNoTor, kNoTor};
  began_ = kNever;
}

void MoveTimer::forget() {
  stop_timing();
  taken_.clear();
  slow_until_ = kLongAgo;
}

MovePace MoveTimer::pace(Time now) const {
  if (taken_.empty()) return {};
  std::vector<Duration> times(taken_.begin(), taken_.end());
  std::ranges::sort(times);
  return {times[times.size() / 2], slow(now)};
}

}  // namespace heliostat
