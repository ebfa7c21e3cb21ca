// Places the needs that cannot wait: first fit, and else one swap or the ports of a guess.
#pragma once

#include "control/planner/placer/backlog.h"
#include "control/planner/room/staging.h"

namespace heliostat::planning {

// Serves pairs over the threshold, heaviest first, as soon as their rows have been reviewed. It reads a cache
// line for each side of a ToR, and evicts no traffic. What it cannot place is left to the advisers, who find
// it in the ledger.
class Front {
 public:
  // The arguments outlive this.
  Front(Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging), left_(board.fabric().tors) {}

  // Returns how many needs it met.
  std::int64_t advance(Effort& effort);
  [[nodiscard]] bool behind() const { return !queue_.empty() || swaps_held_at_ != kNever; }
  // Whether most of the latest needs may be brief, and so are left to the advisers, who know their ages.
  [[nodiscard]] bool leaves_most() const { return leaves_most_; }

 private:
  // Moving `blocker` to `spine` frees its own for a need.
  struct Swap {
    CrossConnect blocker;
    Spine spine = 0;
    Worth cost = 0;
  };

  [[nodiscard]] Duration blocked_for() const { return board_.flight_time() / 4; }
  bool still_lacks(Need need);
  // These take ports that cost `most_cost` at most.
  bool fit(Need need, Worth most_cost);
  bool fit_by_swap(Time now, Need need, Worth most_cost);
  bool make(Time now, Need need, const Swap& swap);
  void find_swap(Time now, Side staying, Side shifting, Worth most_cost, bool only_dark, Swap& best) const;
  void add_second_circuits(Effort& effort);
  std::int64_t fit_all(Time now, std::span<const Need> needs);
  bool place(Effort& effort, Need need, Time since);
  void prefetch_ports(TorPair pair) const;
  void prefetch_displaced(TorPair pair) const;
  void prefetch_blockers(TorPair pair) const;
  std::int64_t unblock(Effort& effort, std::size_t from);

  Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  NeedQueue queue_;
  Backlog backlog_;
  WorkList<TorId> left_;  // Senders of needs that it could not place.
  // Needs that are tried again for a while, each time that as many circuits have fallen idle.
  std::vector<std::pair<Need, Time>> blocked_;
  std::vector<Need> on_slow_spines_;  // Of this turn.
  std::size_t freed_ = 0;
  bool leaves_most_ = false;
  std::size_t rows_of_burst_ = 0;
  Time swaps_held_at_ = kNever;
  Time guesses_yield_at_ = kNever;  // To some blocked need.
  Time burst_at_ = kLongAgo;        // Through a burst none is given up, and each row may be the last.
};

}  // namespace heliostat::planning
