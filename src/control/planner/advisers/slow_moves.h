// When a move pays on slow optics, and how many may be under way.
#pragma once

#include "control/planner/board/ledger.h"

namespace heliostat::planning {

// On slow optics every port is kept lit, and ToRs relay over whichever circuits have room. No port is free
// then: a move takes two relaying circuits dark for longer than any buffer lasts, and many needs are over
// before their circuits light. So a need must be likely to outlast several moves, and a side gives up its
// ports a few at a time. Neither holds where relays are of no use: for expected traffic on a fabric that has
// room without them, and for lasting traffic that swamps them. On quick optics this holds nothing back. See
// journal/slow-optics.md.
class SlowMoves {
 public:
  // The arguments outlive this.
  SlowMoves(const Board& board, const Ledger& ledger) : board_(board), ledger_(ledger) {}

  // Whether the sides that the move takes dark can spare the ports now.
  [[nodiscard]] bool has_turn(std::span<const CrossConnect> move) const;
  // Whether the move pays, and has its turn.
  [[nodiscard]] bool allows(Need need, std::span<const CrossConnect> move) const;

  // A nearly idle fabric loses nothing by a move that does not pay, unless load comes while it is dark. So it
  // risks a few for needs that are still too young, and a lone hot pair gets its circuit at once.
  [[nodiscard]] bool allows_or_risks(Need need, std::span<const CrossConnect> move) const;
  // Call before making a move of which that held.
  void note_made(Need need);
  // Until then that does not hold, so there is no point in searching for a move.
  [[nodiscard]] Time first_chance(Need need) const;
  // When to ask that again. The load around a new need, and the harm that it does, show only later.
  [[nodiscard]] Time next_look(Need need) const;
  // When it is worth asking again for a turn.
  [[nodiscard]] Time next_turn() const;

 private:
  struct Moving {
    int ports = 0;
    Rate traffic;  // That waits for them.
  };

  [[nodiscard]] bool is_slow() const { return ledger_.bars().has_slow_optics(); }
  [[nodiscard]] Duration move_time() const { return board_.move_time(); }
  [[nodiscard]] bool is_foreseen_with_room(Need need) const;
  [[nodiscard]] bool is_swamped(Need need) const;
  [[nodiscard]] bool has_turn(std::span<const CrossConnect> move, std::int64_t most_ports) const;
  [[nodiscard]] bool has_turn(Need need, std::span<const CrossConnect> move) const;
  [[nodiscard]] Time settled_at(Need need) const;
  [[nodiscard]] Time pays_from(Need need) const;
  [[nodiscard]] Time may_risk_from() const;
  [[nodiscard]] Moving moving_at(Side side) const;
  [[nodiscard]] std::int64_t percent_full(Side side, Rate waiting) const;
  [[nodiscard]] bool is_nearly_idle(Side side) const;
  [[nodiscard]] bool all_darkened(std::span<const CrossConnect> move, const auto& holds_for) const;

  const Board& board_;
  const Ledger& ledger_;
  // The moves that have been risked, which are counted afresh once the first of them has had time to light.
  std::int64_t risked_ = 0;
  Time risked_until_ = kLongAgo;
};

}  // namespace heliostat::planning
