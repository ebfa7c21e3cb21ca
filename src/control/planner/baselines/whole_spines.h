// The rollout modes that take whole spines dark.
#pragma once

#include "control/planner/board/board.h"

namespace heliostat::planning {

// Says which spines of the draft make up the next stage: under `all_at_once` all of them, once a period, and
// under `spine_by_spine` one in each flight time.
class WholeSpines {
 public:
  explicit WholeSpines(const Board& board) : board_(board) {}

  void start(Time now) { next_turn_ = now; }

  SpineSet due(Effort& effort) {
    const SpineSet touched = board_.draft().touched_spines();
    if (touched == 0) return 0;
    // A blackout is dear, so it waits for work in hand to be drafted, though not for ever.
    const Duration grace = effort.next == effort.now ? board_.flight_time() : 0s;
    waiting_since_ = std::min(waiting_since_, effort.now);
    const SpineSet spines =
        effort.now < std::max(next_turn_, waiting_since_) + grace ? 0 : take_turn(effort.now, touched);
    if (spines != touched) effort.resume_at(next_turn_);
    return spines;
  }

 private:
  SpineSet take_turn(Time now, SpineSet touched) {
    waiting_since_ = kNever;
    const PlannerSettings& settings = board_.fabric().planner;
    if (settings.rollout == RolloutMode::kAllAtOnce) {
      next_turn_ = now + std::max(settings.blackout_period, board_.flight_time());
      return touched;
    }
    const SpineSet later = touched & ~spines_below(last_ + 1);
    last_ = first(later != 0 ? later : touched);
    next_turn_ = now + board_.flight_time();
    return only(last_);
  }

  const Board& board_;
  Time next_turn_;
  Time waiting_since_ = kNever;
  Spine last_ = kSpinesInSet - 1;
};

}  // namespace heliostat::planning
