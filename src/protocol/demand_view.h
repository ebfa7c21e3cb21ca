// Demand, as a client reads it: from a collector as the planner has it, or from a host as it was counted.
#pragma once

#include <vector>

#include "base/server_ends.h"
#include "fabric/demand.h"

namespace heliostat {

struct ReadDemand {};
// The rows that a collector has fresh.
struct DemandView {
  DemandRows rows;
};

// Asks for a host's changes from `next` on, and has it keep later ones for a few seconds.
struct ReadCounters {
  Incarnation host;
  std::uint64_t next = 0;
  bool wants_waiting = false;
};

struct CountedChange {
  Time at;  // By the host's clock.
  TorId src;
  TorId dst;  // May be kAllTors, or kNoTor for the sum of the pairs that the host cannot name.
  ShortRate before;
  ShortRate after;
  Bytes flow;  // From an emulated host, in place of rates: a flow of this size began.
  ServerEnds servers;

  [[nodiscard]] bool well_formed() const {
    return is_plausible(at) && is_tor(src) && flow >= Bytes() && (flow == Bytes() || dst != kNoTor) &&
           std::min(before, after) >= ShortRate() && Rate(std::max(before, after)) <= kMaxDemand;
  }
};

struct CounterLog {
  Incarnation host;
  Time as_of;
  std::uint64_t first = 0;
  std::uint64_t next = 0;
  bool whole =
      false;          // What was asked for is not kept, so these changes lead from no traffic to the present.
  bool more = false;  // It is full, so ask again at once.
  std::vector<CountedChange> changes;
  std::optional<std::vector<CountedChange>>
      waiting;  // What is left of the flows under way, unless there is `more`.
  // An emulated host counts ahead of time, so the rates of a whole answer are those of this much later.
  Duration ahead{};
  // Since its boot, how long an emulated host has stood still with its feeders gone. That traffic is not
  // counted.
  Duration missed{};

  [[nodiscard]] bool well_formed() const {
    return is_plausible(as_of) && missed >= 0s && is_plausible(Time(missed));
  }
};

}  // namespace heliostat
