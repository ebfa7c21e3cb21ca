// How far a planner has come with its claims.
#pragma once

#include "control/planner/held.h"
#include "control/planner/rests.h"
#include "fabric/drain.h"
#include "fabric/ration.h"

namespace heliostat {

// What the planner last found of the traffic of a switch that is to restart, and of drains that await room.
struct Sparing {
  Time asked_at = kNever;          // Restart::since, once there is a finding.
  std::size_t senders = 0;         // Those whose traffic does not fit without the switch, or is not known,
  TorId example;                   // and one of them.
  std::uint64_t orders_count = 0;  // As in the claims that `room` is about.
  RoomVerdict room;
};

// It counts only stages that the planner has returned.
struct Carried {
  // The last table that it has planned by. No stage that is yet to come holds a move which that forbids,
  // unless the rollout is by whole spines.
  std::uint64_t version = 0;
  std::size_t changes_left = 0;  // Those of steps and locks that no stage has carried.
  std::size_t steps_left = 0;    // The same, without the locks that wait.

  friend bool operator==(const Carried&, const Carried&) = default;
};

struct Progress {
  Carried carried;
  // The changes of steps, locks and drains that wait, as of a few milliseconds ago.
  HeldChanges held;
  Rests rests;
  Sparing sparing;
  std::optional<Ration> ration;  // What the hosts are to follow.
};

}  // namespace heliostat
