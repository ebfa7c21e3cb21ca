#include "agents/tor/duty_cycle.h"

#include <utility>

namespace heliostat {
namespace {

constexpr int kPausedBelow = 4;    // A pair has paused once its rate has fallen by this factor.
constexpr int kOverdueFactor = 3;  // A phase so much longer than usual has broken the pattern.
// Any pair may come back by chance. It takes this many returns, or two bursts of one length, to be expected.
constexpr int kReturnsOfPattern = 3;

Duration blend(Duration usual, Duration latest) { return usual == 0s ? latest : (3 * usual + latest) / 4; }

}  // namespace

void DutyCycle::add(Rate sample, Time start, Time end, Duration flight) {
  const bool sending = sample * kPausedBelow > level_;
  if (sending != sending_ && !forgotten()) {
    Duration& usual = sending ? usual_pause_ : usual_burst_;
    const bool as_before = !sending && std::chrono::abs(phase_ - usual) <= usual / 8;
    returns_ = std::min(returns_ + (as_before ? kReturnsOfPattern : int{sending}), kReturnsOfPattern);
    usual = blend(usual, phase_);
  }
  if (std::exchange(sending_, sending) != sending) phase_ = 0s;
  const Duration span = std::max<Duration>(end - start, 1ns);
  phase_ += span;
  sample_ = sample;
  if (sending) {
    level_known_for_ = std::max(std::min(level_known_for_ + span, flight), span);
    if (sample != level_)
      level_ += Rate(mul_div((sample - level_).value, span.count(), level_known_for_.count()));
  } else if (phase_ > longest_pause(flight)) {
    *this = {};
  }
}

std::optional<Demand> DutyCycle::demand(Duration flight) const {
  if (returns_ < kReturnsOfPattern) return std::nullopt;
  const Duration there_and_back = 2 * flight;
  const bool followed = usual_burst_ > there_and_back;
  // So long a burst repays a move, and its pause leaves time for one. Its ports may serve the next phase.
  if (usual_burst_ > 2 * there_and_back && usual_pause_ > flight) return std::nullopt;
  const Duration usual = sending_ ? usual_burst_ : usual_pause_;
  if (phase_ > std::max(kOverdueFactor * usual, flight / 2)) return std::nullopt;
  if (sending_ && (followed || phase_ > there_and_back)) return std::nullopt;

  std::int64_t share = kAlways * usual_burst_ / (usual_burst_ + usual_pause_);
  if (followed && usual_pause_ > there_and_back) share = share * there_and_back / usual_pause_;
  const Demand expected{std::min(level_, kMaxDemand), static_cast<int>(std::max<std::int64_t>(share, 1))};
  if (!sending_ && sample_ > expected.mean()) return std::nullopt;
  return expected;
}

}  // namespace heliostat
