#include "agents/tor/duty_cycle.h"

#include <utility>

namespace heliostat {
namespace {

constexpr int kPausedBelow = 4;    // A pair has paused once its rate has fallen by this factor.
constexpr int kOverdueFactor = 3;  // A phase so much longer than usual has broken the pattern.
// Any pair may come back by chance. It takes this many returns, or two bursts of one length, to be expected.
constexpr int kReturnsOfPattern = 3;
// Until a pattern has foretold a return, it ends as soon as one is late. Two short steps of a collective can
// look like one, and would otherwise hold their ports through the longer steps that follow.
constexpr int kReturnsOfProof = kReturnsOfPattern + 1;

Duration blend(Duration usual, Duration latest) { return usual == 0s ? latest : (3 * usual + latest) / 4; }

}  // namespace

void DutyCycle::add(Rate sample, Time start, Time end, Duration flight) {
  const bool sending = sample * kPausedBelow > level_;
  if (sending != sending_ && !forgotten()) {
    Duration& usual = sending ? usual_pause_ : usual_burst_;
    // A pair that could be followed may be one step of many, whose pauses differ. If it held its ports on the
    // word of one pause, it would shut out the other steps.
    const bool could_follow = phase_ > flight && usual_pause_ > 2 * flight;
    const bool as_before = !sending && !could_follow && std::chrono::abs(phase_ - usual) <= usual / 8;
    returns_ = std::min(returns_ + (as_before ? kReturnsOfPattern - 1 : int{sending}), kReturnsOfProof);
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

// Following a pair serves all of each burst but a flight time. If pairs like it fill its pauses and all hold
// their circuits, each has its share of the time as its share of the ports. A close case is followed, since
// pairs that hold ports shut out any that do not.
bool DutyCycle::following_serves_more(Duration flight, Rate all_ports) const {
  constexpr std::int64_t kWhole = 1024;
  if (std::min(usual_burst_, usual_pause_) <= flight) return false;
  const std::int64_t followed = kWhole * (usual_burst_ - flight) / usual_burst_;
  const std::int64_t share = kWhole * usual_burst_ / (usual_burst_ + usual_pause_);
  const Rate held = std::min(level_, std::max(level_, all_ports) * share / kWhole);
  return level_ * followed / kWhole > held * 3 / 4;
}

std::optional<Demand> DutyCycle::demand(Duration flight, Rate all_ports) const {
  if (returns_ < kReturnsOfPattern || following_serves_more(flight, all_ports)) return std::nullopt;
  const Duration there_and_back = 2 * flight;
  const bool followed = usual_burst_ > there_and_back;
  const Duration usual = sending_ ? usual_burst_ : usual_pause_;
  const Duration overdue = returns_ == kReturnsOfProof ? kOverdueFactor * usual : usual * 5 / 4;
  if (phase_ > std::max(overdue, flight / 2)) return std::nullopt;
  if (sending_ && (followed || phase_ > there_and_back)) return std::nullopt;

  std::int64_t share = kAlways * usual_burst_ / (usual_burst_ + usual_pause_);
  if (followed && usual_pause_ > there_and_back) share = share * there_and_back / usual_pause_;
  const Demand expected{std::min(level_, kMaxDemand), static_cast<int>(std::max<std::int64_t>(share, 1))};
  if (!sending_ && sample_ > expected.mean()) return std::nullopt;
  return expected;
}

}  // namespace heliostat
