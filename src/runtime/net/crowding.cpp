#include "runtime/net/crowding.h"

#include <algorithm>

namespace heliostat {
namespace {

// The queue, beyond the harmless, at which the cycle is at its longest, and how long it takes to come down.
constexpr Duration kFullQueue = 20ms;
constexpr Duration kRecovery = 10s;
constexpr Duration kQueuesLast = 1s;
// Linux holds an acknowledgement for no longer than this.
constexpr Duration kLongestAckDelay = 40ms;
constexpr Duration kLatestAnswer = kLongestAckDelay * 5 / 6;

}  // namespace

// Each measure is too long in its own way: the processes' by their stalls, and the kernel's by the peer's
// wait for its turn.
void Crowding::note_trip(Time now, Duration trip, const TcpState& state) {
  trip_ = std::clamp<Duration>(state.trip - answer_after(now) / 2, 0s, trip);
  if (trip_ - state.quickest_trip > kHarmless) network_->queued_at = now;
  if (now < network_->queued_at + kQueuesLast) note_queue(now, trip_);
}

void Crowding::note_unanswered(Time now, const TcpState& state) {
  known_at_ = now;
  note_trip(now, std::max<Duration>(state.trip - kLongestAckDelay, 0s), state);
}

void Crowding::note_queue(Time now, Duration queue) {
  if (limits_.cycle == 0s || queue <= kHarmless) return;
  calm_at_ = std::max(calm_at_, now + std::min(queue - kHarmless, kFullQueue) * (kRecovery / kFullQueue));
  network_->calm_at = std::max(network_->calm_at, calm_at_);
}

Duration Crowding::cycle(Time now) const {
  if (!active(now)) return 0s;
  return Duration(mul_div(limits_.cycle.count(), (calm_at_ - now).count(), kRecovery.count()));
}

Duration Crowding::answer_after(Time now) const {
  return std::clamp<Duration>((cycle(now) - trip_) / 2, 0s, kLatestAnswer);
}

Time Crowding::due(Time now) const {
  if (!active(now)) return kLongAgo;
  const Time out_of_turn = wrote_at_ + std::max(cycle(now) * 9 / 8, std::min(2 * trip_, limits_.turn));
  if (heard_at_ == kNever) return out_of_turn;
  return dials_ ? wrote_at_ + cycle(now) : std::min(out_of_turn, heard_at_ + answer_after(now));
}

}  // namespace heliostat
