#include "control/consensus/silence_gauge.h"

#include <algorithm>
#include <utility>

namespace heliostat {
namespace {

constexpr int kMarginOverSilence = 3;
constexpr Duration kSinksOver = 5s;  // A raised timeout would sink to nothing in this time.
constexpr Duration kWaryFor = 10min;
// The log grows steadily once it has had no longer pause than the first for as long as the second.
constexpr Duration kLongestLull = 100ms;
constexpr Duration kSteadyAfter = 300ms;
// Until then a replica is busy with its first handshakes, and hears everybody late.
constexpr Time kBooted{300ms};

}  // namespace

void SilenceGauge::heard_from(Time now, ReplicaId peer) {
  if (deposed_ && deposed_->leader == peer) {
    // If the longest timeout would have spared that election, it shall spare the next.
    if (now - deposed_->since <= longest_ + heartbeat_) wary_until_ = now + kWaryFor;
    deposed_.reset();
  }
  if (!awaited_ || awaited_->leader != peer) return;
  const Duration silence = now - std::exchange(awaited_, std::nullopt)->since;
  const Duration wanted = std::min(kMarginOverSilence * silence, longest_);
  if (now < kBooted || silence <= heartbeat_ * 3 / 2 || wanted < by_record(now)) return;
  raised_to_ = wanted;
  raised_at_ = now;
}

void SilenceGauge::saw_append(Time now, bool has_proposal, Duration wary_for) {
  wary_until_ = std::max(wary_until_, now + std::clamp(wary_for, Duration::zero(), kWaryFor));
  if (has_proposal && std::exchange(proposal_at_, now) < now - kLongestLull) busy_since_ = now;
}

void SilenceGauge::term_changed() {
  proposal_at_ = kLongAgo;  // A new leader has a backlog, so it has to earn the short timeout for itself.
  if (awaited_) deposed_ = std::exchange(awaited_, std::nullopt);
}

Duration SilenceGauge::by_record(Time now) const {
  const Duration left = std::max(Duration::zero(), kSinksOver - (now - raised_at_));
  return std::max(shortest_, raised_to_ * (left / 1ms) / (kSinksOver / 1ms));
}

Duration SilenceGauge::timeout(Time now) const {
  const bool steady = proposal_at_ >= now - kLongestLull && now >= busy_since_ + kSteadyAfter;
  return steady && now >= wary_until_ ? by_record(now) : longest_;
}

}  // namespace heliostat
