// Finds a chain of any length that gives a pair one more circuit.
#pragma once

#include <optional>

#include "base/random.h"
#include "control/planner/board/board.h"

namespace heliostat::planning {

// If one end of a pair has room on spine A and the other on B, the circuits on those two spines form a path
// that alternates between them. Exchanging the two spines along it frees A at both ends. With one-way
// circuits and nothing locked that always works, which is König's proof that a bipartite graph can be
// coloured with as many colours as its highest degree.
//
// A pin, a failed port, the cabling, or an odd cycle of duplex links can block the path. The walk then turns
// to any other spine with room at one end. If every path is blocked, it tries detours: somewhere on the way a
// circuit takes a spine with room at neither end, and both of those that it displaces walk on.
class PathSearch {
 public:
  struct Limits {
    Worth evicted = 0;         // All that loses its circuit must be worth less than this,
    std::int64_t shifted = 0;  // and all that goes to another spine no more than this.
  };

  // `board` outlives this.
  explicit PathSearch(Board& board) : board_(board), ports_(board.ports_for_trial()) {}

  // The move that shifts least, of those tried. It begins with the pair's circuit, and each later one
  // replaces a circuit that an earlier one displaced. Leaves the board as it was. Turns are drawn from a
  // fixed sequence, so a search that is repeated tries others.
  std::optional<Move> find(TorPair pair, Limits limits);

  std::int64_t take_steps() { return std::exchange(steps_, 0); }

 private:
  // A circuit that has yet to be given a spine. It lost its port at `lost`, to one that left `alternating`.
  struct Displaced {
    CrossConnect circuit;
    Side lost;
    SpineSet alternating = 0;
  };

  [[nodiscard]] SpineSet room_at(Side side) const;
  [[nodiscard]] SpineSet movable_at(Side side, SpineSet spines) const;
  [[nodiscard]] SpineSet with_room_at_one_end(TorPair pair, Side preferred) const;
  [[nodiscard]] SpineSet for_detour(TorPair pair) const;
  [[nodiscard]] SpineSet with_fibres(TorPair pair, SpineSet spines) const;
  Spine any_of(SpineSet spines);
  void take(Trial& trial, CrossConnect circuit, SpineSet left);
  void walk(Spine first_spine, std::int64_t detour_after);

  const Board& board_;
  PortTable& ports_;

  TorPair pair_;
  Limits limits_;  // `shifted` falls with each move that is found.
  Limits used_;    // By `path_`.
  Random random_{1};
  std::vector<Displaced> displaced_;
  bool cut_short_ = false;  // Some walk ran into the limit on what may be shifted.
  Move path_;
  std::optional<Move> best_;
  std::int64_t steps_ = 0;
  std::int64_t step_limit_ = 0;
};

}  // namespace heliostat::planning
