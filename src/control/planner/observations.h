// What a planner is told of the fabric. None of it is logged, and a new planner is told all that still holds.
#pragma once

#include <variant>
#include <vector>

#include "control/planner/rests.h"
#include "fabric/cabling.h"
#include "fabric/demand_peaks.h"
#include "fabric/link_fault.h"
#include "fabric/wiring.h"

namespace heliostat {

// A guess that a pair will soon need so many circuits in all. It stands until the next one for the pair.
struct Expectation {
  TorId src;
  TorId dst;
  std::uint8_t circuits = 0;    // 0 withdraws the guess.
  std::uint8_t confidence = 0;  // Percent.
};

namespace seen {

// Expected circuits get free and idle ports, the most confident first, and yield at once to any demand. Only
// `adaptive` acts on them.
struct Expected {
  std::vector<Expectation> guesses;
};

// Nothing is built from or to a stale ToR, and the circuits that it sends on are not evicted.
struct Stale {
  TorId tor;
  bool stale = false;
};

// The ToR's lease has run out. Until it is next said to be stale or not, its demand is forgotten, and all its
// circuits yield to any need.
struct Gone {
  Time since;
  TorId tor;
};

// For a new planner, before any row: what was sent lately. So it does not take a lull for room.
struct Peaks {
  DemandPeaks peaks;
};

// All that is wrong with the paths which need no circuit.
struct Faults {
  LinkFaults faults;
};

// Rows have lately taken at least this long from their hosts to the leader.
struct RowAge {
  Duration age{};
};

// The circuits of an unusable spine carry nothing, and no new one is put there.
struct Usable {
  SpineId spine;
  bool usable = false;
};

// The switch of a stalled spine does not answer. Its lit circuits stay and count, but nothing moves there,
// and pairs whose circuits have yet to light there get others.
struct Stalled {
  SpineId spine;
  bool stalled = false;
};

// The spine's agent has stalled lately, and may well again. A new circuit goes there only if no other spine
// has spare ports for its pair, and then to a second spine too if ports are plenty. Nothing is moved for it.
struct Slow {
  SpineId spine;
  bool slow = false;
  bool by_device = false;  // The agent has timed a device's moves as slow.
};

// A switch has lit these planned circuits.
struct Lit {
  std::vector<Circuit> circuits;
};

// A planned circuit waits for a release from a ToR that does not answer; its demand is better served
// elsewhere. Its receive port stays out of use until it is said not to be stuck.
struct Stuck {
  Circuit circuit;
  bool stuck = false;
};

// Nothing is put on a failed port, and a circuit there is replaced. An operator's stays, for the repair.
struct FailedPort {
  SpineId spine;
  SwitchPort port;
  bool failed = false;
};

// So many of the bundle's fibres carry no light. If it then holds too many circuits, the policy removes the
// lightest.
struct DarkFibres {
  BundleId bundle;
  std::size_t fibres = 0;
};

// All ToRs that are known to be unable to use the spine just now, sorted. A drain does not count on their
// circuits there. On an unusable spine, the circuits of all others may still be in use.
struct Unreached {
  SpineId spine;
  std::vector<TorId> tors;
};

// A stage that was not this planner's has committed. Its circuits are dark until they are said to be lit.
// Stages that the planner has yet to return may not allow for it, so the caller must check those.
struct ForeignStage {
  Time now;
  std::vector<Change> changes;
};

// From now on, a circuit in use goes for good only after a trial. The caller must have the switches follow
// Progress::rests, and bring a TrialReport in each report period while that is not null.
struct TrialsPossible {
  bool sees_all_drops = false;  // Real ToRs do not see the drops inside their always-on network.
};

struct TrialReport {
  Time now;
  TrialNews news;
};

}  // namespace seen

using Observation = std::variant<seen::Expected, seen::Stale, seen::Gone, seen::Peaks, seen::Faults,
                                 seen::RowAge, seen::Usable, seen::Stalled, seen::Slow, seen::Lit,
                                 seen::Stuck, seen::FailedPort, seen::DarkFibres, seen::Unreached,
                                 seen::ForeignStage, seen::TrialsPossible, seen::TrialReport>;

}  // namespace heliostat
