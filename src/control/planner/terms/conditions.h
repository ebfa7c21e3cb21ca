// What is known to be wrong with ToRs, spines and ports.
#pragma once

#include "control/planner/terms/terms.h"
#include "fabric/fabric.h"

namespace heliostat::planning {

// How long ago a ToR last reported. One that is gone has been stale for a lease, and is taken to be dead.
enum class Freshness : std::uint8_t { kFresh, kStale, kGone };

// A process that restarts gets its circuits back a lease after it has started.
inline Duration longest_restart(const ControlSettings& control) { return 2 * control.lease + 1s; }

// Whether an outage had begun when a change was asked for. Word of a process that has ended takes up to two
// heartbeats.
inline bool predates(Time heard_at, Time asked_at, const ControlSettings& control) {
  return heard_at - 2 * control.heartbeat() <= asked_at;
}

struct Conditions {
  explicit Conditions(std::size_t tors)
      : freshness(tors), gone_at(tors), failed(2 * tors), stuck(2 * tors), drained(2 * tors) {}

  [[nodiscard]] bool stale(TorId tor) const { return freshness[tor] != Freshness::kFresh; }
  [[nodiscard]] bool stale(TorPair pair) const { return stale(pair.src) || stale(pair.dst); }
  [[nodiscard]] bool gone(TorId tor) const { return freshness[tor] == Freshness::kGone; }
  // Whether ports may move there.
  [[nodiscard]] bool usable(Spine spine) const { return !holds(down | stalled, spine); }
  [[nodiscard]] bool barred(Side side, Spine spine) const {
    return holds(ever_barred, spine) && holds(failed[side] | stuck[side] | drained[side], spine);
  }

  IdVector<TorId, Freshness> freshness;
  IdVector<TorId, Time> gone_at;  // Of those that are gone.
  std::size_t tors_gone = 0;
  Time last_gone_at = kLongAgo;  // No earlier than any of those.
  std::size_t tors_unheard = 0;  // Stale but not gone, so they may be sending anything to anyone.
  SpineSet down = 0;
  SpineSet stalled = 0;
  SpineSet restarting = 0;  // Its circuits carry traffic, but nothing may count on them.
  IdVector<Side, SpineSet> failed;
  IdVector<Side, SpineSet> stuck;  // Of receivers only.
  IdVector<Side, SpineSet> drained;
  // Spines that have had a failed or stuck port, or may hold a circuit on a drained one. Saves looking ports
  // up for the others.
  SpineSet ever_barred = 0;
};

}  // namespace heliostat::planning
