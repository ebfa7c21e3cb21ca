#pragma once

#include "base/ids.h"
#include "fabric/fabric.h"

namespace heliostat {

// Finds the switches that have stopped answering in the middle of a move, long before `quiet_after` would.
// An idle switch is not asked, and nor is a busy one that reports by itself.
//
// A switch that has stalled is likely to do so again, so it counts as slow until a second has passed without
// a stall. The planner leaves it idle if it can, so a slow switch is watched as if it were busy. Otherwise it
// would take needs to find out that it still stalls. Its moves also go elsewhere after a sixth of the usual
// silence, though only a silence of the usual length keeps it slow. A switch with a long queue of work is
// often silent for that sixth. So its allowance doubles whenever it answers within the usual time after all,
// and halves when it does not.
//
// Silence is timed from a question, so a leader that was paused blames nobody. When over a quarter of the
// switches are late, the delay may be in the network or the leader. So all are then asked, and the late ones
// count as stalled only once another has answered.
class StallWatch {
 public:
  struct Step {
    bool ask = false;      // Send the switch a heartbeat, which it answers at once.
    bool stalled = false;  // It has just come to count as stalled.
    Time next = kNever;
  };

  static constexpr Duration kSlowFor = 1s;

  explicit StallWatch(const Fabric& fabric);

  // `busy` is whether the switch has been sent moves that it has not reported done. A switch that says that
  // its device is silent has stalled at once.
  Step advance(Time now, SpineId spine, bool busy, bool device_silent = false);
  // What an answer takes when nothing is wrong, which is no part of a stall.
  void set_round_trip(Duration usual) { round_trip_ = usual; }
  void heard() { answered_ = true; }
  // Call when the switch is heard, or out of use anyway. Returns whether it had counted as stalled.
  bool reset(SpineId spine);
  [[nodiscard]] bool stalled(SpineId spine) const { return switches_[spine].stalled; }
  // As of the last advance().
  [[nodiscard]] bool slow(SpineId spine) const { return slow_until_[spine] != kLongAgo; }

 private:
  struct Silence {
    Time ask_at = kNever;
    Time overdue_at = kNever;
    Time long_at = kNever;  // When a switch that is not slow would be overdue.
    bool stalled = false;
    bool was_long = false;
    std::uint64_t roll_call = 0;  // The one that it waits for.
  };

  void note_length(Time now, SpineId spine, bool device_silent);

  Duration ask_after_;
  Duration patience_;
  Duration least_allowance_;
  Duration round_trip_{};
  std::int64_t room_;  // How many more switches may count as stalled without a roll call.
  std::uint64_t roll_calls_ = 0;
  bool answered_ = false;  // The last roll call.
  IdVector<SpineId, std::uint64_t> called_in_;
  IdVector<SpineId, Silence> switches_;
  IdVector<SpineId, Time> slow_until_;
  IdVector<SpineId, Duration> allowances_;  // Bounds `ask_after_` and `patience_` while a switch is slow.
};

}  // namespace heliostat
