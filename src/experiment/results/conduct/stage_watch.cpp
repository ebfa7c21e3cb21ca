#include "experiment/results/conduct/stage_watch.h"

namespace heliostat {
namespace {

constexpr int kPollsOfPatience = 3;
constexpr Duration kLongestLag = 1s;

}  // namespace

void StageWatch::take(Time now, const Record& record) {
  if (record.leading && record.term >= led_term_) {
    led_term_ = record.term;
    leader_lag_ =
        record.more_events ? kLongestLag : std::min(now - record.asked_at.value_or(now), kLongestLag);
    leader_heard_at_ = now;
  }
  for (const Event& event : record.events) {
    const auto* stage = std::get_if<StageCommitted>(&event);
    // If its leader never answered, the offset of its time is unknown, and the switches' times are needed.
    if (stage == nullptr || stage->term != led_term_) continue;
    if (stage->term != known_.term || stage->epoch > known_.last.next()) {
      known_ = {stage->term, stage->epoch, stage->epoch};
    }
    known_.last = std::max(known_.last, stage->epoch);
  }
}

KnownStages StageWatch::known(Time now, bool patient) const {
  KnownStages known = known_;
  const Duration patience = kPollsOfPatience * std::max(period_, leader_lag_);
  if (patient && now < leader_heard_at_ + patience) known.patience = patience;
  return known;
}

}  // namespace heliostat
