#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "emulation/link_model/circuit_room.h"
#include "emulation/link_model/source_queues.h"

namespace heliostat {

// Moves what the other solvers have found no room for onto circuits that their own pairs do not fill.
//
// It works by changing those solvers' input. What a queue sends over circuits leaves its demand, and a part
// of the way that is over rotors becomes a demand of the ToR where that part starts. So the link model calls
// gather(), then divert() and the other solvers in turn, and last finish(), which puts the demands back.
class CircuitSolver {
 public:
  // One ToR's part in a solution, besides its demands' `over_circuits`.
  struct Part {
    float on_rotors = 0;  // What it sends on from a first hop, or toward a last hop.
    float on_statics = 0;
    float last_hops = 0;  // As in TorRates.
    std::vector<CircuitRoute> routes;
  };

  // The references outlive this.
  CircuitSolver(const Fabric& fabric, const IdVector<TorId, SourceQueues>& sources, Demands& demands,
                Detailed& detailed, RotorSolver& rotors, const IdVector<TorId, float>& static_transit);

  void set_outages(const Outages& outages);
  // Comes first in each solution.
  void forget();
  // Whether the other solvers have left some queue short, or lost some of it.
  [[nodiscard]] bool needed() const;
  // Returns whether any circuit has room.
  bool gather();
  // Returns whether it has changed a demand. Each `round` takes a wider margin.
  bool divert(int round);
  // Returns a measure of the work since gather().
  std::size_t finish();

  // Those whose part is not empty.
  [[nodiscard]] const std::vector<TorId>& involved() const { return involved_.ids(); }
  [[nodiscard]] const Part& part_of(TorId tor) const { return parts_[tor]; }

 private:
  using Ask = CircuitRoom::Ask;
  using Way = CircuitRoom::Way;
  // The parts of ways that go over rotors between the same two ToRs.
  struct Leg {
    TorId src;
    std::uint32_t queue = 0;
    bool added = false;  // The ToR has no stream of its own for that end.
    float rate = 0;
    float carried = 1;  // The share of that.
  };
  struct Edit {
    TorId src;
    std::uint32_t queue = 0;
    float wanted = 0;
  };

  [[nodiscard]] bool most_are_full() const;
  void find_rotor_room();
  void relieve_receivers(float margin);
  void relieve_sources(bool elastic, float margin);
  void place_spread(std::span<Ask> asks);
  void relieve_neighbours();
  void apply(Way& way);
  Leg* leg_of(const Way& way);
  void edit(TorId src, std::uint32_t queue, float change);
  void set_wanted(const Edit& to);
  void take_out(Leg& leg);
  void list_routes();

  const Fabric& fabric_;
  const IdVector<TorId, SourceQueues>& sources_;
  Demands& demands_;
  Detailed& detailed_;
  RotorSolver& rotors_;
  const IdVector<TorId, float>& static_transit_;
  Outages outages_;
  float rotor_links_ = 0;  // Of one ToR, each way.
  CircuitRoom room_;

  std::vector<Ask> asks_;
  IdVector<TorId, float> sums_;         // Scratch.
  IdVector<TorId, float> backlogs_in_;  // That come by their own pairs' circuits.
  std::vector<Leg> legs_;
  boost::unordered_flat_map<std::uint32_t, std::size_t> leg_places_;
  std::vector<Edit> edits_;      // Each with what it replaced.
  std::vector<TorId> unfolded_;  // In this round. Their demands have not been solved.
  IdVector<TorId, Part> parts_;
  WorkList<TorId> involved_;
};

}  // namespace heliostat
