// Finds pairs that can all take each other's ports on one spine.
#pragma once

#include "control/planner/board/ledger.h"

namespace heliostat::planning {

// Whether a circuit's pair would still lack a link, and no less than any pair that it displaces. Every such
// swap lowers the most that those pairs lack, so no series of them leads back to where it began.
bool evens_out(const Board& board, CrossConnect circuit);

// Where both ends of a pair are full, one more circuit for it costs two. But the far end of each loser is
// then free for another pair that waits, which displaces only one. If such steps lead round in a cycle, as
// they do in a ring, the spine holds as many circuits afterwards as before. See
// journal/sharing-scarce-ports.md.
class CycleSearch {
 public:
  // The arguments outlive this.
  CycleSearch(const Board& board, const Ledger& ledger)
      : board_(board), ledger_(ledger), searched_(board.fabric().tors), on_path_(board.fabric().tors) {}

  // The circuits of a cycle that can be reached from the ToR, each of which evens out, in the order in which
  // each frees a port for the next. Empty if there is none.
  Move find(Time now, TorId start, Spine spine);
  // Until this is called, no ToR is searched twice on a spine. So a pass that finds nothing is cheap.
  void forget();
  std::int64_t take_steps() { return std::exchange(steps_, 0); }

 private:
  struct Step {
    TorId freed;            // Its transmit port is taken to be free.
    std::size_t tried = 0;  // Of the pairs that wait there.
    CrossConnect made;
  };

  void visit(TorId tor, Spine spine);
  // Sets the step's next circuit. Returns the sender whose port that frees, or kNoTor once none is left.
  TorId try_next(Time now, Step& step, Spine spine);

  const Board& board_;
  const Ledger& ledger_;
  IdVector<TorId, SpineSet> searched_;
  std::vector<TorId> visited_;
  IdVector<TorId, std::uint8_t> on_path_;
  std::vector<Step> path_;
  std::int64_t steps_ = 0;
};

}  // namespace heliostat::planning
