#include "runtime/net/gateway_search.h"

#include <algorithm>

namespace heliostat {

void GatewaySearch::found_working(NodeId gateway) {
  ever_worked_ = true;
  if (gateway == on_trial_) trial_is_useless_ = false;
}

void GatewaySearch::found_useless(NodeId gateway) {
  if (gateway == on_trial_) trial_is_useless_ = true;
}

GatewaySearch::Step GatewaySearch::step(Time now, bool all_heard, bool has_gateway) {
  if (all_heard) {
    began_at_ = kNever;
    on_trial_.reset();
    trials_ = 0;
    heartbeats_per_trial_ = kHeartbeatsPerTrial;
    return {};
  }
  began_at_ = std::min(began_at_, now);
  // A host with no gateway at all has no path, and cannot blame a dead switch.
  const auto length = [&] {
    if (!ever_worked_ && trials_ == 0) return kHeartbeatsAtStart * heartbeat_;
    if (trials_ == 0 && !has_gateway) return Duration();
    if (trial_is_useless_ && trials_ < others()) return heartbeat_;
    if (!ever_worked_ && !trial_is_useless_) return kHeartbeatsAtStart * heartbeat_;
    return (has_gateway ? heartbeats_per_trial_ : kHeartbeatsPerTrial) * heartbeat_;
  };
  if (now < began_at_ + length()) return {.due = began_at_ + length()};
  if (trials_ >= others())
    heartbeats_per_trial_ = std::min(2 * heartbeats_per_trial_, kMostHeartbeatsPerTrial);
  on_trial_ = range_.preferred(host_, standing_ + (trials_++ % others()));
  trial_is_useless_ = false;
  began_at_ = now;
  return {on_trial_, now + length()};
}

}  // namespace heliostat
