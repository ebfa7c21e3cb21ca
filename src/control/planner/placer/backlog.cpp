#include "control/planner/placer/backlog.h"

namespace heliostat::planning {

void Backlog::sift(Board& board, NeedQueue& queue, Effort& effort) {
  constexpr int kFlightsToLast = 4;
  if (queue.empty() && passed_over_.empty() && lasting_.empty()) {
    due_ = kNever;
    return;
  }
  due_ = std::min(due_, effort.now + kFlightsToLast * board.flight_time());
  if (effort.now < due_) return;
  due_ = kNever;

  lasting_ = std::exchange(passed_over_, {});
  std::int64_t items = std::ssize(lasting_);
  std::erase_if(lasting_, [&](TorPair pair) { return is_guess(board.next_worth(pair, board.threshold())); });
  for (const TorPair pair : lasting_) board.mark_in_turn(pair.src);

  for (; !queue.empty(); ++items) {
    if (const Need need = queue.pop(); board.stands(need)) passed_over_.push_back(need.pair);
  }
  std::ranges::sort(passed_over_);
  effort.add_overhead(items / kItemsPerWork);
  effort.resume_at(effort.now);
}

}  // namespace heliostat::planning
