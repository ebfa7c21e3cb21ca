// A quick upper bound on what RotorLoads would find, for a large fabric whose rotors are all in service.
#pragma once

#include "control/planner/advisers/loads.h"
#include "control/planner/board.h"
#include "control/planner/pair_paths.h"

namespace heliostat::planning {

// A sender fills its slots in proportion to their room. So a relay gets more than its even share for only two
// reasons: some senders have a spare slot to it, and its slots may hold less transit than the mean.
// See journal/dry-runs.md.
class RotorBound {
 public:
  // The arguments outlive this.
  RotorBound(const Board& board, const Loads& loads, const PairPaths& paths)
      : board_(board), loads_(loads), paths_(paths) {}

  // Whether every relay has room, if so much of named pairs and of spread traffic comes by the rotors.
  bool surely_fits(TorId dst, Rate received, Rate spread);
  std::int64_t take_work() { return std::exchange(work_, 0); }

 private:
  struct Receiver {
    Rate all_pairs;
    Rate heaviest_pair;
  };

  void survey();

  const Board& board_;
  const Loads& loads_;
  const PairPaths& paths_;
  // These two may be as old as a row may be.
  IdVector<TorId, Receiver> receivers_;
  Rate least_transit_;
  Time survey_at_ = kLongAgo;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
