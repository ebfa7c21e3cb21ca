#include "control/planner/policy/rationing.h"

namespace heliostat::planning {
namespace {

// A burst is over sooner.
constexpr int kPeriodsToRation = 4;
// No leader or switch is slowed by fewer changes a second.
constexpr std::int64_t kLightLoad = 50'000;
// Each ToR has so many credits a second at least, and at most.
constexpr std::int64_t kFewestCredits = 1;
constexpr std::int64_t kMostCredits = 10'000;
// A leader cannot tell whether it could manage the pairs that are held back, and finding out delays all
// others for a few periods. So it seldom tries.
constexpr Duration kRationLasts = 30s;

}  // namespace

Rationing::Rationing(const Fabric& fabric, const MoveTimes& moves)
    : moves_(moves),
      tors_(static_cast<std::int64_t>(fabric.tors)),
      flight_(fabric.flight_time()),
      period_(Ration::period(flight_)),
      allowed_(period_ / 2),
      light_move_(flight_) {}

void Rationing::note_plan(Time now, std::int64_t changes, Time left_since, bool needs_wait) {
  if (is_new()) inherit(now);
  needs_wait_since_ = needs_wait ? std::min(needs_wait_since_, now) : kNever;
  const Duration wait =
      now - std::min({std::exchange(oldest_row_, kNever), left_since, needs_wait_since_, now}) + took_;
  tally_.least_wait = std::min(tally_.least_wait, wait);
  tally_.longest_wait = std::max(tally_.longest_wait, wait);
  tally_.changes += changes;
  if (now >= tally_.began + period_) review(now);
  if (withheld_ || now >= lapses_at_) ration_.reset();
}

// The first rows show whether an earlier leader had a ration. A new one that lifted it would be flooded just
// as it takes office, and might soon lose that in turn.
void Rationing::inherit(Time now) {
  tally_.began = now;
  if (held_back_at_ == kLongAgo) return;
  credits_ = kLightLoad;
  lapses_at_ = now + kRationLasts;
  publish(flight_);
}

void Rationing::publish(Duration delay) {
  ration_ = {.delay = std::chrono::floor<std::chrono::milliseconds>(std::min(delay, Ration::kLongest)),
             .interval = credits_ == 0 ? 0s : Duration(1s) * tors_ / credits_};
}

void Rationing::review(Time now) {
  const Tally tally = std::exchange(tally_, {.began = now});
  const std::int64_t served = mul_div(tally.changes, Duration(1s).count(), (now - tally.began).count());
  const bool is_measured = moves_.measured_at() > tally.began;
  const Duration move = is_measured ? row_age_ + moves_.usual() : light_move_;
  if (served < kLightLoad || move < light_move_) light_move_ = move;
  const Duration wait = (tally.least_wait + tally.longest_wait) / 2;
  const auto count = [](int& periods, bool holds) {
    periods = holds ? std::min(periods + 1, kPeriodsToRation) : 0;
    return periods == kPeriodsToRation;
  };
  const bool is_late = count(late_periods_, tally.least_wait + move - light_move_ > allowed_);
  const bool is_slow = count(slow_periods_, is_measured && move > flight_ + period_ / 2);
  if (is_late || is_slow) lapses_at_ = now + kRationLasts;
  if (now >= lapses_at_) credits_ = 0;
  if (withheld_ || now >= lapses_at_) return;
  if (is_late && (credits_ == 0 || credits_ > 2 * served)) credits_ = std::max<std::int64_t>(served, 1);
  if (credits_ > 0) adjust(wait + move - light_move_, served);
  // The delay is the one that the ration leads to. A move's time includes that of its own plan.
  publish(move + (std::min(wait, allowed_) / 2));
}

// A ration takes about two periods to show, so steps are small unless it is far too low. It is not cut while
// a queue is already shrinking, nor so far that the credits hardly count in what is served.
void Rationing::adjust(Duration late_by, std::int64_t served) {
  constexpr std::int64_t kRisePermille = 40;
  constexpr std::int64_t kQuickRisePermille = 150;
  constexpr std::int64_t kMostFallPermille = 100;
  const bool shrinks = late_by < std::exchange(late_by_, late_by) * 7 / 8;
  std::int64_t permille = std::max(kRisePermille * (allowed_ - late_by) / allowed_, -kMostFallPermille);
  if (late_by < allowed_ / 4) permille = kQuickRisePermille;
  if (permille < 0 && (shrinks || credits_ < served / 8)) return;
  credits_ =
      std::clamp(credits_ + (credits_ * permille / 1000), kFewestCredits * tors_, kMostCredits * tors_);
}

}  // namespace heliostat::planning
