// The needs that the front has no time for.
#pragma once

#include "control/planner/board/board.h"
#include "control/planner/demand/need_queue.h"

namespace heliostat::planning {

// The front serves the heaviest needs first, so while it cannot keep up, it never reaches the lightest. Most
// of those end by themselves. This empties the queue of them every few dark times, which bounds it. Pairs
// that are still in need the next time have shown that they last, and then go ahead of all others.
class Backlog {
 public:
  // Call after each of the front's turns.
  void sift(Board& board, NeedQueue& queue, Effort& effort);

  [[nodiscard]] Worth priority(Need need, int more) const {
    return !lasting_.empty() && std::ranges::binary_search(lasting_, need.pair)
               ? kFirst
               : priority_of(need.worth, more);
  }

 private:
  static constexpr Worth kFirst = priority_of(kFullLink * 9 / 8, kSpinesInSet);

  std::vector<TorPair> passed_over_;  // Sorted.
  std::vector<TorPair> lasting_;      // Likewise.
  Time due_ = kNever;
};

}  // namespace heliostat::planning
