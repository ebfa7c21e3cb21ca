#include "runtime/net/queue_gauge.h"

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

constexpr Duration kStampEvery = 4ms;
constexpr Duration kWindow = 30s;  // After one or two, a longer route counts as normal.
constexpr Duration kLongestTrip = 10s;

}  // namespace

std::optional<QueueGauge::Stamp> QueueGauge::stamp(Time now) {
  if (now < stamped_at_ + kStampEvery) return std::nullopt;
  stamped_at_ = now;
  return Stamp{now, std::exchange(echo_, Time()), now - echo_came_at_};
}

std::optional<Duration> QueueGauge::take(Time now, const Stamp& stamp) {
  echo_ = stamp.sent_at;
  echo_came_at_ = now;
  if (stamp.echo > now || stamp.echo < now - kLongestTrip || stamp.held < 0s || stamp.held > now - stamp.echo)
    return std::nullopt;
  const Duration trip = now - stamp.echo - stamp.held;
  if (now >= window_end_) {
    quickest_ = {trip, quickest_[0]};
    window_end_ = now + kWindow;
  }
  quickest_[0] = std::min(quickest_[0], trip);
  // The least of a few, since one late packet is noise, and only a standing queue shrinks with the pace.
  recent_[samples_++ % recent_.size()] = trip - std::ranges::min(quickest_);
  excess_ += (std::ranges::min(recent_) - excess_) / 4;
  return trip;
}

}  // namespace heliostat
