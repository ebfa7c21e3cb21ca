#pragma once

#include <vector>

#include "fabric/drain.h"
#include "fabric/fabric.h"
#include "fabric/reservation.h"
#include "fabric/schedule.h"

namespace heliostat {

// So many of the fibres from one device to another do not work.
struct LostFibres {
  DeviceId from;
  DeviceId to;
  std::size_t count = 0;

  friend bool operator==(const LostFibres&, const LostFibres&) = default;
};

struct StandingJob {
  Reserve request;                // With sorted pairs, and the time that it has left.
  std::vector<Circuit> circuits;  // Sorted. Those of the state that it holds.

  friend bool operator==(const StandingJob& one, const StandingJob& other) {
    return one.request.pairs == other.request.pairs && one.circuits == other.circuits;
  }
};

// How a running fabric stood at one moment.
struct FabricState {
  std::vector<Circuit> circuits;  // Sorted. A duplex link is two of them, as it is two pins.
  std::vector<Circuit> pins;
  DrainSet drains;          // That are done.
  DrainSet waiting_drains;  // Their parts may still carry traffic.
  bool paused = false;
  std::vector<Circuit> waiting_pins;  // Other circuits hold their ports or fibres. They are not among `pins`.
  std::vector<TorId> dead_tors;       // Sorted. They are among the drains, and send and receive nothing.
  std::vector<LostFibres> lost_fibres;
  std::vector<StandingJob> jobs;

  [[nodiscard]] std::size_t pin_count() const { return pins.size() + waiting_pins.size(); }
  [[nodiscard]] std::size_t drain_count() const { return drains.parts.size() + waiting_drains.parts.size(); }
  [[nodiscard]] bool has_waiting_requests() const { return !waiting_pins.empty() || !waiting_drains.empty(); }
  friend bool operator==(const FabricState&, const FabricState&) = default;
};

// Moves the pins that do not fit beside the circuits to `waiting_pins`, and adds the others to the circuits.
void find_waiting_pins(const Fabric& fabric, FabricState& state);

// A schedule that was recorded from this state restates its circuits, and frees the ports of its waiting
// pins and those that its jobs leave for its waiting drains. A leader that holds the waiting requests would
// refuse all of these, so this takes them out.
void leave_to_state(const Fabric& fabric, const FabricState& state, Schedule& staged);

// As much of the state as another fabric can hold. A spine keeps its place among those of its kind.
FabricState carry_over(const FabricState& state, const Fabric& from, const Fabric& to);

// Makes the fabric's cabling its own, without the fibres that the state has lost, and fits the state to that.
void take_out_lost_fibres(Fabric& fabric, FabricState& state);

}  // namespace heliostat
