// Which circuits are out of use, and which of those an operator's change may take for dead.
#pragma once

#include <tuple>

#include "control/planner/board/board.h"

namespace heliostat::planning {

// Only the word of a node that the leader hears counts here. Its own deafness breaks no circuit.
class CircuitFaults {
 public:
  // `board` outlives this.
  explicit CircuitFaults(const Board& board) : board_(board), spines_(board.spines()) {}

  // For a new judge.
  void take_over(const CircuitFaults& planners);
  // As the planner's.
  void set_unreached(Spine spine, std::vector<TorId> tors);
  // Call when the board hears that the spine, or a port on it, has failed or been mended.
  void note_change(Spine spine) { changed_ |= only(spine); }
  // Dates those changes.
  void advance(Time now);

  // Those of the spines on which neither ToR is unreached.
  [[nodiscard]] SpineSet reaching(TorPair pair, SpineSet spines) const;
  [[nodiscard]] bool is_broken(CrossConnect circuit) const;
  // Whether it was broken already when the change was asked for, and has stayed so for longer than a restart
  // takes. An outage that begins during a wait never ends it, since the circuit is needed again afterwards.
  [[nodiscard]] bool is_dead(CrossConnect circuit, Time asked_at) const;

  // When an outage of any part of the fabric last began or ended, as far as is known.
  [[nodiscard]] Time disturbed_at() const { return disturbed_at_; }
  // Until then the fabric may yet go back to how it was before.
  [[nodiscard]] Time unsettled_until() const {
    return disturbed_at_ + longest_restart(board_.fabric().control);
  }

 private:
  struct AtSpine {
    std::vector<TorId> unreached;
    IdVector<Side, Time> broken_since;  // Empty until the spine's first change.
  };

  [[nodiscard]] bool is_broken(Port port) const;

  const Board& board_;
  std::vector<AtSpine> spines_;
  SpineSet changed_ = 0;
  std::tuple<SpineSet, std::size_t, std::uint64_t> outages_;  // Differs after any that `changed_` misses.
  Time disturbed_at_ = kLongAgo;
  Time now_;
};

}  // namespace heliostat::planning
