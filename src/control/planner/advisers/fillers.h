// Lights free ports, so that ToRs which are short of room can relay over them.
#pragma once

#include "base/random.h"
#include "control/planner/advisers/slow_moves.h"
#include "control/planner/room/peak_rows.h"

namespace heliostat::planning {

// A filler is an idle circuit that was lit on purpose. It has the lowest price of any circuit, so every need
// and guess takes its ports as spare ones, and nothing marks it: a new leader finds an idle circuit at a side
// that is short of room, and keeps it. Far ends are drawn at random, and no pair gets much more than an even
// share, since two circuits in a row should reach as many ToRs as they can. See journal/fillers.md.
class Fillers {
 public:
  // The arguments outlive this.
  Fillers(Board& board, Ledger& ledger, const PeakRows& peaks);

  [[nodiscard]] Time due() const;
  // Does a small part of a pass over the sides that are short of room.
  void step(Effort& effort);
  // On slow optics, lights the ports that the draft has left empty, so that they move in the same stage.
  void join_loose_ends(Effort& effort);

 private:
  void begin_pass(Effort& effort);
  void list_free_ports(Effort& effort);
  void free_from_the_dead(Side side);
  void replace_dead_ends(Side side, Effort& effort);
  [[nodiscard]] Rate room_beyond(Side far) const;
  void thin_out(Side side, Effort& effort);
  void fill(Port port, Effort& effort);
  void splice(Port port, TorId free_peer, Effort& effort);
  void let_go(Side side);
  [[nodiscard]] SpineSet free_ports(Side side) const;
  [[nodiscard]] bool is_free(Side side, Spine spine) const;
  [[nodiscard]] SpineSet fillers_at(Side side) const;
  // Slow optics leave much of the traffic to relays for good, so there no port is spent on a second way.
  [[nodiscard]] int most_for_pair() const { return (bars_.has_slow_optics() ? 1 : 2) * even_share_; }
  [[nodiscard]] int spare_circuits(TorPair pair) const;
  [[nodiscard]] bool can_join(Spine spine, TorPair pair) const;
  [[nodiscard]] std::vector<TorId>& free_peers(Port port) {
    return free_[(2 * port.spine) + (sends(port.side) ? 1 : 0)];
  }

  Board& board_;
  const PortTable& ports_;
  Bars& bars_;
  const Loads& loads_;
  const PeakRows& peaks_;
  SlowMoves slow_moves_;
  int even_share_;
  std::vector<Side> pass_;  // The sides that it has yet to visit.
  // For each spine, the ToRs whose transmit ports were free earlier in this pass, and then the receivers.
  std::vector<std::vector<TorId>> free_;
  IdVector<Side, SpineSet> thinned_;  // The fillers that each side had when it was last thinned out.
  bool listed_ = false;
  bool reviews_ends_ = false;  // In this pass.
  Time next_review_ = kLongAgo;
  std::int64_t pass_work_ = 0;
  Time next_pass_ = kLongAgo;
  Time rested_at_ = kLongAgo;
  Random random_{1};
};

}  // namespace heliostat::planning
