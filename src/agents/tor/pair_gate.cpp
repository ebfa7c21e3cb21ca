#include "agents/tor/pair_gate.h"

namespace heliostat {
namespace {

// No pair is held back for longer. With the default optics, it then has its circuit within 100 ms.
constexpr std::int64_t kPeriodsToLast = 7;
constexpr std::int64_t kReadsOfAMoment = 3;

}  // namespace

PairGate::PairGate(const Fabric& fabric, std::size_t tors)
    : link_(fabric.link),
      period_(Ration::period(fabric.flight_time())),
      same_moment_(kReadsOfAMoment * fabric.data_plane.counter_period()),
      lengths_(kPeriodsToLast * period_),
      tors_(tors) {}

void PairGate::follow(const std::optional<Ration>& ration) {
  if (std::exchange(ration_, ration) == ration) return;
  if (!ration || ration->interval == 0s) limited_since_ = kNever;
  find_ages();
}

// A circuit that carries traffic for under a quarter of its delay is hardly of use.
void PairGate::find_ages() {
  useful_from_ = ration_ ? lengths_.age_to_go_on_for(ration_->delay * 5 / 4) : 0s;
  lasting_from_ = ration_ ? lengths_.age_to_go_on_for(lengths_.horizon()) : 0s;
}

bool PairGate::holds(Waiter pair, Rate rate) {
  const Tor& tor = tors_[pair.tor];
  if (lasting_from_ == 0s || pair.since > tor.brief_ended_at + lengths_.horizon() ||
      pair.since <= tor.lasting_ended_at + same_moment_)
    return false;
  if (useful_from_ == 0s && take_credit(pair.since, pair.tor, rate)) return false;
  (useful_from_ == 0s ? passed_over_ : young_).push_back(pair);
  return has_held_ = true;
}

Time PairGate::ends(Time now, std::size_t tor, Time since) {
  lengths_.add(now, now - since);
  if (!ration_) return kNever;
  if (now >= ages_due_) {
    ages_due_ = now + period_ / 4;
    find_ages();
  }
  const bool lasted = now - since >= lengths_.horizon();
  (lasted ? tors_[tor].lasting_ended_at : tors_[tor].brief_ended_at) = now;
  return lasted ? now - same_moment_ : kNever;
}

// A ToR may save up a few credits for a burst. The lighter a pair, the more of them it must leave for others.
// So must one that would cost the leader a row of its own, and not share one with the end of another pair.
bool PairGate::take_credit(Time now, std::size_t index, Rate rate) {
  constexpr std::int64_t kOne = 1000;
  constexpr std::int64_t kFirstCredits = 3 * kOne;
  constexpr std::int64_t kMostCredits = 8 * kOne;
  if (!ration_ || ration_->interval == 0s) return true;
  limited_since_ = std::min(limited_since_, now);
  Tor& tor = tors_[index];
  if (tor.credited_at < limited_since_) {
    tor.credits = kFirstCredits;
    tor.credited_at = limited_since_;
  }
  const Duration saved_for = std::clamp<Duration>(now - tor.credited_at, 0s, Ration::kLongest);
  tor.credits = std::min(tor.credits + (saved_for * kOne / ration_->interval), kMostCredits);
  tor.credited_at = std::max(tor.credited_at, now);
  const std::int64_t reserve =
      (3 * kOne * std::max(link_ - rate, Rate()).value / link_.value) + (tor.owes_row ? 0 : 2 * kOne);
  if (tor.credits < kOne + reserve) return false;
  tor.credits -= kOne;
  return true;
}

Rate PairGate::renew_held(Time now, Tor& tor) const {
  tor.owes_row = false;
  const bool has_fallen = tor.held < tor.held_in_row * 3 / 4 && now >= tor.renewed_at + lengths_.horizon();
  if (tor.held > tor.held_in_row || has_fallen) {
    tor.held_in_row = tor.held * 9 / 8;
    tor.renewed_at = now;
  }
  return tor.held_in_row;
}

}  // namespace heliostat
