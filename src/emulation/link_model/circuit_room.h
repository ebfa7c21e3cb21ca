#pragma once

#include <array>
#include <span>
#include <vector>

#include "emulation/link_model/pair_rates.h"
#include "fabric/installed_tors.h"

namespace heliostat {

// The room that pairs leave on their circuits, and the ways over it that other pairs take.
//
// Call clear(), add() for each circuit in order of its source, and index(). Each call of place() then takes
// from what the calls before have left.
class CircuitRoom {
 public:
  enum class Kind : std::uint8_t { kTwoCircuits, kWithRotors };

  // What one queue would like to send over other pairs' circuits.
  struct Ask {
    TorId src;
    TorId dst;                // May be kAllTors.
    std::uint32_t queue = 0;  // Its place among its source's demands.
    float wanted = 0;
    float* allowance = nullptr;  // Which it shares with other asks, and which falls by what they get.
    bool for_receiver = false;   // It has its source's rotors already, and lacks only a last hop.
    float cost = 1;              // The room that it takes for each unit that it gets.
    float got = 0;
  };
  struct Way {
    TorId src;
    CircuitRoute route;
    std::uint32_t queue = 0;
    // Places in the table of room: its first and last circuit, and the rotors out of `first` and into `last`.
    // Place 0 stands for a part that it lacks.
    std::array<std::uint32_t, 4> uses{};
    float rate = 0;

    [[nodiscard]] bool has_rotors() const { return uses[2] != 0 || uses[3] != 0; }
  };

  explicit CircuitRoom(const Fabric& fabric);

  // ToRs that are down, or drained, relay for nobody.
  void set_relays(IdVector<TorId, bool> may_relay) { may_relay_ = std::move(may_relay); }
  void set_installed(const InstalledTors& installed) { installed_ = installed; }
  void clear();
  void add(TorId src, TorId dst, float spare);
  // Returns whether any circuit has room.
  bool index();
  void set_rotor_room(TorId tor, float out, float in);

  [[nodiscard]] bool leads_to(TorId dst) const { return into_[dst].count > 0; }
  // The share of the other ToRs that two circuits with room lead to, if they are wired at random.
  [[nodiscard]] float reach(TorId src) const;
  // Lowers each ask's `wanted` by what it gets. A source's asks lie together.
  void place(Kind kind, std::span<Ask> asks);
  // All that have been given some rate since clear().
  std::vector<Way>& ways() { return ways_; }
  // A few routes that stand for equal parts of these ways of one pair. Over all calls since clear(), they
  // load each circuit about as the ways do.
  void sample(std::span<const Way> ways, std::vector<CircuitRoute>& routes);
  std::size_t take_work() { return std::exchange(work_, 0); }

 private:
  struct Link {
    TorId peer;
    std::uint32_t place = 0;
  };
  // The circuits out of, or into, one ToR.
  struct Side {
    std::uint32_t first = 0;
    std::uint32_t count = 0;
    std::uint32_t turn = 0;
  };
  // A way's part in one call of place().
  struct Bid {
    Ask* ask = nullptr;
    float rate = 0;
  };

  [[nodiscard]] static std::uint32_t rotors_out(TorId tor) { return 1 + (2 * std::uint32_t{tor.value}); }
  [[nodiscard]] static std::uint32_t rotors_in(TorId tor) { return rotors_out(tor) + 1; }
  [[nodiscard]] bool may_relay(const Ask& ask, TorId tor) const;
  // Whether one of the side's circuits has room, and a relay for the ask at its other end.
  [[nodiscard]] bool has_room(const Ask& ask, const Side& side) const;
  // Takes turns among the side's circuits that have room and suit. Null if none does.
  const Link* next_link(Side& side, auto&& suits);
  void list_two_circuits(Ask& ask, std::size_t most);
  void list_two_circuits_to_all(Ask& ask);
  void list_with_rotors(Ask& ask, std::size_t most);
  void list(Ask& ask, CircuitRoute route, std::array<std::uint32_t, 4> uses);
  // Returns whether another round could place more.
  bool share_out(std::span<Way> ways);

  std::size_t tors_;
  float link_;
  float least_;  // Less room than this is not worth a route.
  IdVector<TorId, bool> may_relay_;
  InstalledTors installed_{tors_};
  std::vector<float> room_;
  std::vector<float> asked_;  // Of each place. Between calls of place(), it is what sample() owes.
  std::vector<Link> links_;   // By source, and then again by destination.
  IdVector<TorId, Side> from_;
  IdVector<TorId, Side> into_;
  IdVector<TorId, std::pair<TorId, std::uint32_t>> first_hop_;  // The source in hand, and its circuits here.
  std::size_t any_turn_ = 0;
  std::vector<Way> ways_;
  std::vector<Bid> bids_;
  std::size_t work_ = 0;
};

}  // namespace heliostat
