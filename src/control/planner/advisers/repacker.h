// Serves the pairs that go on waiting although both of their ends have room.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/planner/advisers/exchange_search.h"
#include "control/planner/advisers/path_search.h"
#include "control/planner/advisers/slow_moves.h"
#include "control/planner/demand/need_queue.h"
#include "control/planner/room/staging.h"

namespace heliostat::planning {

// The auction tries only short chains, as most needs end or find a port before a long one would pay. Here a
// move may take as much traffic dark as its pair has gone without while it waited, so waiting and moving
// never cost more than twice the better of the two. While the pair's traffic is being dropped, that allowance
// doubles every few flight times, and soon covers any path.
class Repacker {
 public:
  // The arguments outlive this.
  Repacker(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging), search_(board) {}

  // The auction could make no move for the pair.
  void add(Need need);
  [[nodiscard]] Time next_timer() const { return timers_.next(); }
  // Looks at the pair that is due first.
  void serve_next(Effort& effort);

 private:
  [[nodiscard]] bool has_room(Need need) const;
  [[nodiscard]] PathSearch::Limits limits(Need need, Duration waited, bool loses_traffic) const;
  void add(TorPair pair, Time since, Time due);
  std::optional<TorPair> cut_to_one_stage(Move& move);
  bool repack(Need need, Time since, Effort& effort);
  void make(Move move, Need need, Time since, Mover mover, Effort& effort);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  PathSearch search_;
  ExchangeSearch exchanges_{board_, ledger_};
  boost::unordered_flat_map<TorPair, Time> waiting_;  // Since when. Each has one timer.
  PairTimers timers_;
  Time rested_at_ = kLongAgo;
};

}  // namespace heliostat::planning
