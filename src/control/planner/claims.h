// All that operators and jobs ask of a planner, as one value.
//
// A table says what stands, not what has happened. The leader derives it from the log and from the clients
// who wait, so any leader reaches the same one, and a new planner needs no other. A table never changes once
// it has been made, which lets threads share it, and lets the next table share the parts that stay the same.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "fabric/drain.h"
#include "fabric/wiring.h"

namespace heliostat {

// New pins that are to take the ports or fibres of circuits which nothing can build again. Both are sorted.
struct PinSwap {
  std::vector<Circuit> old;
  std::vector<Circuit> fresh;

  friend bool operator==(const PinSwap&, const PinSwap&) = default;
};

// The circuits of pins and of jobs, which the planner calls pins alike. They are rolled out like steps, and
// then never evicted. On a duplex fabric either half stands for a link.
struct Locks {
  std::vector<Circuit> circuits;  // Sorted.
  std::vector<PinSwap> swaps;     // Each is made in one move, and its old circuits stay pinned until then.

  friend bool operator==(const Locks&, const Locks&) = default;
};

// What the steps of a schedule ask of one transmit port. It is carried out once for each value of `asked`,
// and planning may then move the port again. It never displaces a lock.
struct StepClaim {
  Change change;
  // It rises with each step that names the port. It stays if a later step takes only the receiver, which
  // turns the change into a disconnect.
  std::uint64_t asked = 0;
  bool withheld = false;  // It must not be carried out for now.

  friend bool operator==(const StepClaim&, const StepClaim&) = default;
};

// Those of a run of ports, in order of port. Null stands for none.
using StepBlock = std::shared_ptr<const std::vector<StepClaim>>;

// The switch that is about to restart, if any. Its spine counts as drained, so its pairs get other circuits,
// but its own stay.
struct Restart {
  std::optional<SpineId> spine;
  Time since;

  friend bool operator==(const Restart&, const Restart&) = default;
};

struct Claims {
  std::uint64_t version = 0;  // It rises with each table that one planner is given.
  Time at;
  bool inherited = false;  // An earlier planner may have held these locks and steps back.
  bool paused = false;     // Then only locks, steps and drains change the wiring.

  std::shared_ptr<const Locks> locks = std::make_shared<const Locks>();

  std::uint64_t schedule = 0;  // Tells one from the next. Its steps take each other's fibres last.
  // Together they are a wiring that the switches could hold, with both halves of each duplex link. A port is
  // in the same block in every table.
  std::vector<StepBlock> steps;
  std::uint64_t steps_as_of = 0;  // As Intents::changes().
  // If `inherited`, all the circuits that the schedule has asked for so far.
  std::vector<Circuit> scheduled;
  // Circuits that this table's new steps displace, and that later steps will soon light again. They need no
  // trial if they go within a moment.
  std::vector<Circuit> soon_back;

  // Nothing is built on these, and a circuit there goes once its traffic has another way.
  DrainSet drains;
  RoomWaits room_waits;            // Those of them for which the planner is to find room.
  std::uint64_t orders_count = 0;  // Its verdict on those stands until this changes.
  Restart restart;

  // The circuits that a step, lock or drain may take dark at once, whatever becomes of their traffic. A step
  // or lock that is named itself does not wait for a circuit that the policy has cleared away.
  std::vector<Circuit> let_go;
};

using SharedClaims = std::shared_ptr<const Claims>;

}  // namespace heliostat
