// What operators and jobs ask of a planner, and how far it has come with that. All that is asked follows from
// the log and from the clients who wait.
//
// On a duplex fabric a target or pin may name either half of a link or both, and each stage names both.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "control/planner/held.h"
#include "control/planner/rests.h"
#include "fabric/drain.h"
#include "fabric/wiring.h"

namespace heliostat {

// New pins that are to take the ports or fibres of circuits which nothing can build again. Both are sorted.
struct PinSwap {
  std::vector<Circuit> old;
  std::vector<Circuit> fresh;

  friend bool operator==(const PinSwap&, const PinSwap&) = default;
};

namespace claimed {

// While paused, only targets, pins and drains change the wiring.
struct Paused {
  bool paused = false;
};

// The whole set of pinned circuits. They are rolled out like a target, and then never evicted.
struct Pins {
  Time now;  // Here and for a target, kLongAgo says that an earlier planner may have held them back.
  std::vector<Circuit> pins;
  std::vector<PinSwap> swaps;  // Each is made in one move, and its old circuits stay pinned until then.
};

// All that is drained. Nothing is built there, and a circuit there goes once its traffic has another way.
struct Drains {
  Time now;
  DrainSet drains;
};

// Those of the drains for which the planner is to find room. Its verdict stands until it is next asked.
struct RoomForDrains {
  Time now;
  std::uint64_t orders_count = 0;
  RoomWaits waits;
};

// The switch that is about to restart, if any. Its spine counts as drained, so its pairs get other circuits,
// but its own stay.
struct Restart {
  Time now;
  std::optional<SpineId> spine;
};

// The targets that follow are of one schedule, whose earlier steps asked for `earlier`. They take each
// other's fibres last.
struct NewSchedule {
  std::vector<Circuit> earlier;
};

// An operator's changes, to be rolled out in stages. They replace earlier targets for the same ports.
struct Target {
  Time now;
  std::vector<Change> changes;
};

// The targets for these transmit ports are forgotten, whatever their `dst`, unless they are pins or have been
// drafted already.
struct Withdrawn {
  std::vector<Change> changes;
};

// All the circuits that a target, pin or drain may take dark at once, whatever becomes of their traffic. A
// target or pin that is named itself does not wait for a circuit that the policy has cleared away.
struct LetGo {
  std::vector<Circuit> circuits;
};

// These need no trial if they go within a moment, as a schedule will soon light them again.
struct SoonBack {
  Time now;
  std::vector<Circuit> circuits;
};

}  // namespace claimed

using ClaimChange = std::variant<claimed::Paused, claimed::Pins, claimed::Drains, claimed::RoomForDrains,
                                 claimed::Restart, claimed::NewSchedule, claimed::Target, claimed::Withdrawn,
                                 claimed::LetGo, claimed::SoonBack>;

// What the planner last found of the traffic of a switch that is to restart, and of drains that await room.
struct Sparing {
  Time asked_at = kNever;          // As in the Restart, once there is a finding.
  std::size_t senders = 0;         // Those whose traffic does not fit without the switch, or is not known,
  TorId example;                   // and one of them.
  std::uint64_t orders_count = 0;  // As in the last RoomForDrains.
  RoomVerdict room;
};

struct Progress {
  std::size_t target_left = 0;  // How many target and pin changes no stage has carried yet.
  // Whether a stage that the planner has yet to return may hold moves from before the last pause, pins or
  // drain. Not for rollouts by whole spines.
  bool holds_earlier_moves = false;
  // The changes of targets, pins and drains that wait, as of a few milliseconds ago.
  HeldChanges held;
  Rests rests;
  Sparing sparing;
};

}  // namespace heliostat
