#pragma once

#include <deque>

#include "planner/board.h"

namespace heliostat::planning {

// Tells the board which ToRs are stale, and when one has been so for long enough that the switches no longer
// wait for its releases.
class StaleTors {
 public:
  explicit StaleTors(Board& board) : board_(board), gone_at_(board.fabric().tors, kNever) {}

  void set(TorId tor, bool stale) {
    if (board_.stale(tor) == stale) return;
    board_.set_freshness(kLongAgo, tor, stale ? Freshness::kStale : Freshness::kFresh);
    gone_at_[tor] = kNever;
    if (stale) untimed_.push_back(tor);
  }

  void advance(Effort& effort) {
    const ControlSettings& control = board_.fabric().control;
    const Time due =
        effort.now + std::max(control.lease_at_switch() - control.stale_after, control.lease / 2);
    for (const TorId tor : std::exchange(untimed_, {})) {
      if (board_.stale(tor)) timed_.emplace_back(gone_at_[tor] = due, tor);
    }
    for (; !timed_.empty() && timed_.front().first <= effort.now; timed_.pop_front()) {
      const auto [at, tor] = timed_.front();
      if (gone_at_[tor] == at) board_.set_freshness(effort.now, tor, Freshness::kGone);
    }
    if (!timed_.empty()) effort.resume_at(timed_.front().first);
  }

 private:
  Board& board_;
  std::vector<TorId> untimed_;
  std::deque<std::pair<Time, TorId>> timed_;  // Soonest first. A ToR may have come back since.
  IdVector<TorId, Time> gone_at_;
};

}  // namespace heliostat::planning
