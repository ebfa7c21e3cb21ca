#include "control/planner/claims/restart_room.h"

namespace heliostat::planning {

void RestartRoom::set(Time now, std::optional<SpineId> spine) {
  spine_ = spine;
  counting_.asked_at = now;
  forget();
  // The policy has the first turn, and the circuits of a switch that has just come back have time to light.
  // The collectors also take a few periods to pass on the changes that they had held back.
  next_pass_ = now + 2 * board_.flight_time() + 3 * board_.fabric().control.report_period;
}

void RestartRoom::forget() {
  found_ = {};
  counting_ = {.asked_at = counting_.asked_at};
  next_ = 0;
  clear_before_ = tried_ = false;
}

void RestartRoom::look(Effort& effort) {
  if (effort.now < next_pass_) return effort.resume_at(next_pass_);
  board_.review(effort);
  ledger_.catch_up(effort);
  if (next_ == 0) crowded_ = staging_.crowded_pairs();
  for (const std::size_t first = next_; next_ < board_.fabric().tors; ++next_) {
    if (next_ > first && effort.spent()) return effort.resume_at(effort.now);
    const bool spare = can_spare(effort, TorId(next_));
    effort.work += 1 + staging_.take_work();
    if (!spare && counting_.senders++ == 0) counting_.example = TorId(next_);
  }
  // One look may have met a lull, so it takes two in a row to say that there is room.
  const bool clear = counting_.senders == 0;
  if ((std::exchange(clear_before_, clear) && clear && passes_trial()) || counting_.senders > 0)
    found_ = counting_;
  counting_ = {.asked_at = counting_.asked_at};
  next_ = 0;
  effort.resume_at(next_pass_ = effort.now + board_.fabric().control.report_period);
}

bool RestartRoom::can_spare(Effort& effort, TorId src) {
  if (board_.fabric().kind_of(*spine_) != SpineKind::kDemandAware) return staging_.carries(src, crowded_);
  const std::optional<CrossConnect> circuit = live_circuit(src);
  if (!circuit) return true;
  return drained_.is_spare(effort, *circuit) && staging_.carries(*circuit, crowded_);
}

std::optional<CrossConnect> RestartRoom::live_circuit(TorId src) const {
  if (!spine_ || board_.fabric().kind_of(*spine_) != SpineKind::kDemandAware) return std::nullopt;
  const std::optional<CrossConnect> circuit =
      board_.ports().holder(sender(src), board_.draft().index_of(*spine_));
  return circuit && board_.lit(*circuit) && !faults_.is_dead(*circuit, asked_at()) ? circuit : std::nullopt;
}

// A restart takes all of the circuits at once, so they are tried together.
bool RestartRoom::passes_trial() {
  if (tried_) return true;
  std::vector<CrossConnect> circuits;
  for (const TorId src : board_.rows().ids()) {
    if (const std::optional<CrossConnect> circuit = live_circuit(src)) circuits.push_back(*circuit);
  }
  tried_ = staging_.passes_trial(circuits, asked_at());
  if (tried_) {
    staging_.end_trial(circuits);
  } else if (staging_.refusal() == Wait::kDropped) {
    counting_.senders = circuits.size();
    counting_.example = circuits.front().src;
  }
  return tried_;
}

}  // namespace heliostat::planning
