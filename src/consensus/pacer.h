// A replica's sense of time: how long to wait, and for whom.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/random.h"
#include "consensus/silence_gauge.h"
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

  // Requires a call at least once a heartbeat. A much longer gap is taken for a stall. If followers were
  // waiting for this replica meanwhile, it learns from the gap as they do.
  void advance(Time real, bool awaited) {
    if (awaited) gauge_.saw_silence(awake_, real - real_);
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
  // How much silence from a leader starts an election. While nothing is being proposed, nobody waits for one.
  [[nodiscard]] Duration leader_timeout() const {
    return unrest_ > 1 || awake_ >= busy_until_ ? patience()
                                                : std::clamp(asked_timeout_, gauged_timeout(), timeout_);
  }
  [[nodiscard]] Duration gauged_timeout() const { return gauge_.timeout(awake_); }
  // How long a replica asks around before it concludes that there is no leader.
  [[nodiscard]] Duration search_time() const { return 3 * timeout_; }
  // Between the turns of successive candidates.
  [[nodiscard]] Duration stagger() const { return patience() / 10; }
  // Breaks ties between turns, once an election has failed.
  [[nodiscard]] Duration jitter() const { return unrest_ > 1 ? jitter_ : Duration::zero(); }
  // How long a leader or a vote keeps a replica from backing anyone else.
  [[nodiscard]] Duration loyalty() const { return patience() / 2; }
  // A peer that has been silent since before this counts as unreachable.
  [[nodiscard]] Time recently() const { return awake_ - 2 * patience(); }

  void saw_append(bool proposal, Duration asked_timeout) {
    if (proposal) busy_until_ = awake_ + kBusyFor;
    asked_timeout_ = asked_timeout;
  }
  // The leader has announced that it may be silent for `grace` longer than usual.
  void heard_leader(ReplicaId leader, Duration grace) { last_word_ = {leader, awake_ + grace}; }
  // Takes any message, since a leader that was deposed in a stall shows only afterwards how long that was.
  void heard_from(ReplicaId peer) {
    for (std::optional<Word>* word : {&last_word_, &deposed_word_}) {
      if (!*word || (*word)->from != peer) continue;
      gauge_.saw_silence(awake_, awake_ - std::exchange(*word, std::nullopt)->at);
    }
  }
  // It has died or resigned, so its silence is no stall.
  void forget_leader() { last_word_.reset(); }

  void term_changed() {
    if (last_word_) deposed_word_ = std::exchange(last_word_, std::nullopt);
    const bool slow = std::exchange(heard_late_, false);
    if (unrest_ < (slow ? kMostUnrest : kMostUnrestIfQuick)) ++unrest_;
    calm_since_ = changed_at_ = awake_;
    jitter_ = random_.between(Duration::zero(), stagger());
  }
  // Shows a slow network, if the term changed a while ago.
  void heard_from_earlier_term() { heard_late_ |= awake_ - changed_at_ > heartbeat(); }
  void leader_is_working() {
    // A quick election shows that the unrest came from leaders dying, not from a slow network or disk.
    while (unrest_ > kMostUnrestIfQuick && awake_ - changed_at_ < patience() / 8) --unrest_;
    if (unrest_ == 0 || awake_ - calm_since_ < 4 * patience()) return;
    --unrest_;
    calm_since_ = awake_;
  }

 private:
  static constexpr Duration kBusyFor = 1s;
  static constexpr int kMostUnrest = 8;
  static constexpr int kMostUnrestIfQuick = 3;

  struct Word {
    ReplicaId from;
    Time at;
  };

  Duration timeout_;
  SilenceGauge gauge_;
  std::optional<Word> last_word_;
  std::optional<Word> deposed_word_;
  Time real_;
  Time awake_;
  int unrest_ = 0;
  Time changed_at_;
  bool heard_late_ = false;
  Time calm_since_;
  Time busy_until_;
  Duration asked_timeout_{};
  Duration jitter_{};
  Random random_;
};

}  // namespace heliostat
