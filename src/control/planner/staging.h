// Decides whether circuits that carry traffic may go dark yet.
#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "control/planner/advisers/ledger.h"
#include "control/planner/packet_paths.h"
#include "fabric/drain.h"

namespace heliostat::planning {

// A policy's move gains traffic, so putting it off has a cost. An operator's need not.
enum class Mover : std::uint8_t { kPolicy, kOperator };

// Idle circuits always may. Under `load_aware`, a loaded one may while its traffic fits elsewhere and its
// ToRs' allowances of dark ports last. Under `fixed_waves`, a fixed number may in each flight time. The other
// modes take whole spines dark, and admit everything.
class Staging {
 public:
  // The arguments outlive this.
  Staging(const Board& board, const Ledger& ledger);

  // Whether a move that has been wanted `since` may be made now. If so, the caller must make it.
  bool admit(Time now, std::span<const CrossConnect> move, Time since, Mover mover);
  // Whether a circuit on a drained port may go for good. Its traffic already counts as having no circuit.
  bool admit_drained(CrossConnect circuit);
  // Drained static and rotor spines have no room for anything.
  void set_drained(const DrainSet& drains);
  // How soon a refused move is worth offering again.
  [[nodiscard]] Duration retry_after() const { return board_.flight_time() / 12; }

 private:
  struct Victim {
    CrossConnect circuit;
    Rate load;
  };
  using Victims = boost::container::static_vector<Victim, 2 * Move::static_capacity>;

  // A loaded circuit that is dark until another is lit.
  struct Hold {
    CrossConnect awaited;
    TorPair pair;
    Time expires;
  };
  // Whether the traffic of circuits that are on their way counts as load.
  enum class When : std::uint8_t { kNow, kOnceLit };

  void find_victims(std::span<const CrossConnect> move);
  bool join_wave(Time now, std::int64_t count);
  [[nodiscard]] bool within_allowance(std::int64_t per_side) const;
  [[nodiscard]] bool has_room(When when) const;
  [[nodiscard]] Rate load_at(Side side, When when) const;
  void refill(Time now);

  const Board& board_;
  const Loads& loads_;
  const PlannerSettings& settings_;
  PacketPaths paths_;
  std::int64_t fabric_cap_;

  Victims victims_;  // Of the move in hand.
  std::vector<Hold> holds_;
  Time refill_at_ = kLongAgo;
  IdVector<Side, std::int16_t> dark_ports_;
  std::int64_t in_wave_ = 0;
  Time wave_ends_ = Time::min();
};

}  // namespace heliostat::planning
