// Decides whether circuits that carry traffic may go dark yet.
#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <span>

#include "control/planner/board.h"
#include "control/planner/packet_paths.h"

namespace heliostat::planning {

// Idle circuits always may. Under `load_aware`, a loaded one may while its traffic fits elsewhere and the
// caps on dark ports hold. Under `fixed_waves`, a fixed number may in each flight time. The other modes
// take whole spines dark, and admit everything.
class Staging {
 public:
  explicit Staging(const Board& board);

  // Whether a move that has been wanted `since` may be made now. If so, the caller must make it.
  bool admit(Time now, std::span<const Wire> move, Time since);
  // Returns what was set aside for the move that ends in this circuit.
  void lit(Wire wire);
  [[nodiscard]] bool awaits(Wire wire) const { return holds(awaited_[wire.src], wire.lane); }
  // How soon a refused move is worth offering again.
  [[nodiscard]] Duration retry_after() const { return board_.flight_time() / 12; }

 private:
  struct Victim {
    Wire wire;
    Rate load;
  };
  using Victims = boost::container::static_vector<Victim, 2 * Move::static_capacity>;

  // A loaded circuit that is dark until the circuit on some transmit port is lit.
  struct Hold {
    Port awaited;
    TorPair pair;
    Time expires;
    bool open = true;
  };

  // What every ToR has to spare, before its own traffic and buffer count.
  struct Spare {
    Rate uplinks;
    Rate rotors;  // Of those, after the mean remainder.
    Rate mean_remainder;
  };

  void find_victims(std::span<const Wire> move);
  bool join_wave(Time now, std::int64_t count);
  [[nodiscard]] bool fits(bool overdue) const;
  [[nodiscard]] Rate fabric_room() const;
  [[nodiscard]] Spare spare() const;
  [[nodiscard]] bool has_room(End end, Rate load, Rate at_sender, const Spare& spare) const;
  [[nodiscard]] std::uint32_t& first_hold(Port port);
  void close(Hold& hold);
  void expire_holds(Time now);

  const Board& board_;
  const PlannerSettings& settings_;
  PacketPaths paths_;
  std::int64_t fabric_cap_;

  Victims victims_;         // Of the move in hand.
  std::deque<Hold> holds_;  // Oldest first.
  std::uint32_t holds_gone_ = 0;
  IdVector<TorId, LaneSet> awaited_;  // Transmit ports that holds may wait for.
  // By transmit port: the first hold of the latest move to end there, counting those gone. It may be gone
  // too.
  std::vector<std::uint32_t> first_holds_;
  IdVector<End, std::int16_t> dark_ports_;
  std::int64_t dark_circuits_ = 0;
  Time wave_ends_ = Time::min();
};

}  // namespace heliostat::planning
