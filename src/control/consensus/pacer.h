// A replica's sense of time: how long to wait, and for whom.
#pragma once

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "control/consensus/silence_gauge.h"
#include "fabric/settings/consensus.h"

namespace heliostat {

// Timers run on a clock that stands still while the replica is not running, so one that was descheduled or
// busy does not blame its peers for the silence. Timeouts double while terms follow each other quickly, but
// past fourfold only while messages come late: longer waits do not cure losses or deaths.
class Pacer {
 public:
  Pacer(const ConsensusSettings& settings, Time now, std::uint64_t seed)
      : timeout_(settings.election_timeout),
        gauge_(heartbeat(), timeout_ * settings.quick_timeout_percent / 100, timeout_),
        real_(now),
        random_(seed) {}

  // Requires a call at least once a heartbeat. A much longer gap is taken for a stall.
  void advance(Time real) {
    awake_ += std::min(real - real_, 2 * heartbeat());
    real_ = real;
  }
  // Counts from zero at boot.
  [[nodiscard]] Time now() const { return awake_; }
  [[nodiscard]] Time real_time_to_wake(Time deadline) const {
    return real_ + std::clamp(deadline - awake_, Duration::zero(), heartbeat());
  }

  [[nodiscard]] Duration heartbeat() const { return timeout_ / 6; }
  // The election timeout in force. The first change of term does not lengthen it.
  [[nodiscard]] Duration patience() const { return timeout_ * (1 << std::max(0, unrest_ - 1)); }
  // How much silence from a leader starts an election.
  [[nodiscard]] Duration leader_timeout() const { return unrest_ > 1 ? patience() : gauge_.timeout(awake_); }
  SilenceGauge& gauge() { return gauge_; }
  std::uint64_t draw() { return random_.next(); }
  // Between the turns of successive candidates.
  [[nodiscard]] Duration stagger() const { return patience() / 10; }
  // Breaks ties between turns, once an election has failed.
  [[nodiscard]] Duration jitter() const { return unrest_ > 1 ? jitter_ : Duration::zero(); }
  // How long a leader or a vote keeps a replica from backing anyone else.
  [[nodiscard]] Duration loyalty() const { return patience() / 2; }
  // A peer that has been silent since before this counts as unreachable.
  [[nodiscard]] Time recently() const { return awake_ - 2 * patience(); }

  void term_changed() {
    gauge_.term_changed();
    const bool slow = std::exchange(heard_late_, false);
    if (unrest_ < (slow ? kMostUnrest : kMostUnrestIfQuick)) ++unrest_;
    calm_since_ = changed_at_ = awake_;
    jitter_ = random_.between(Duration::zero(), stagger());
  }
  // Shows a slow network, if the term changed a while ago.
  void heard_from_earlier_term() { heard_late_ |= awake_ - changed_at_ > heartbeat(); }
  // A voter that had been given up on has answered after all. Once is a link that has come back. If it keeps
  // happening, voters are slower than the timeout, and no term would ever change to show that.
  void answered_after_silence() {
    constexpr int kTelling = 3;
    if (awake_ - late_answer_at_ < heartbeat()) return;
    late_answer_at_ = awake_;
    if (++late_answers_ < kTelling || unrest_ == kMostUnrest) return;
    ++unrest_;
    calm_since_ = awake_;
  }
  void leader_is_working() {
    late_answers_ = 0;
    // A quick election shows that the unrest came from leaders dying, not from a slow network or disk.
    while (unrest_ > kMostUnrestIfQuick && awake_ - changed_at_ < patience() / 8) --unrest_;
    if (unrest_ == 0 || awake_ - calm_since_ < 4 * patience()) return;
    --unrest_;
    calm_since_ = awake_;
  }

 private:
  static constexpr int kMostUnrest = 8;
  static constexpr int kMostUnrestIfQuick = 3;

  Duration timeout_;
  SilenceGauge gauge_;
  Time real_;
  Time awake_;
  int unrest_ = 0;
  Time changed_at_;
  bool heard_late_ = false;
  int late_answers_ = 0;  // Since a leader last worked.
  Time late_answer_at_;
  Time calm_since_;
  Duration jitter_{};
  Random random_;
};

}  // namespace heliostat
