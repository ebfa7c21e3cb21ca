// What the parts of the fast engine tell each other.
#pragma once

#include "base/server_ends.h"
#include "experiment/fast/volume.h"
#include "protocol/record.h"
#include "protocol/reports.h"

namespace heliostat::fast {

// When every trace begins. A full rehearsal's usually does too, so rotors and timers have the same phases.
inline constexpr Time kTraceStart{1'767'225'600s + 1100ms};
// Of every process.
inline constexpr Incarnation kBoot{1};
inline constexpr Token kTerm{1};

// The processes of a full rehearsal act only on whole microseconds. Which reports share a turn of the leader
// follows from that, and decides which ToRs get the first circuits.
inline Time whole_tick(Time time) {
  return time == kNever ? kNever : std::chrono::ceil<std::chrono::microseconds>(time);
}

// A row with a duration begins or ends, or a flow begins.
struct TrafficChange {
  Time at;
  TorId src;
  TorId dst;  // May be kAllTors.
  ServerEnds servers;
  BitRate rate;  // By which the pair's changes. A flow has none.
  Bytes flow;
  std::uint64_t line = 0;

  [[nodiscard]] bool is_flow() const { return flow > Bytes(); }
};

// A ToR installs a circuit, or releases it.
struct CircuitChange {
  Time at;
  Circuit circuit;
  bool up = false;
  Epoch epoch;
  MoveTimes times;
  bool of_grant = true;    // False if a rest begins or ends, which concerns only the traffic.
  bool of_traffic = true;  // False if a resting circuit is released.
};

// What all hosts and collectors follow from that time on.
struct Orders {
  Time at;
  DrainSet drains;
  bool exact_rates = false;  // A drain waits for room, which is judged by the rows.
};

struct ReportOnItsWay {
  Time arrives;  // At the leader, or first at the collector.
  HostId host;
  std::int64_t rows_read = 0;        // With those that a collector passes on, though the leader has had them.
  std::unique_ptr<Reports> reports;  // Null if there are no others.
  std::int64_t collected = 0;  // The rows that the collector handles. 0 if it goes straight to the leader.
};

// A change in what the steady ToRs send to one ToR, or evenly to all of a host's.
struct InflowChange {
  Time at;
  TorId dst;  // May be kAllTors.
  EnumArray<Path, BitRate> by;
};

}  // namespace heliostat::fast
