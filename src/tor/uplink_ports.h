#pragma once

#include <span>

#include "fabric/topology.h"
#include "protocol/ingress.h"

namespace heliostat {

// A host's links to the spines, as its data plane sees them.
class UplinkPorts {
 public:
  virtual ~UplinkPorts() = default;

  // Spines with no open session or that have gone quiet, and ToRs that the spines cannot reach.
  [[nodiscard]] virtual const Outages& outages() const = 0;
  // What is added here leaves in one message at the end of this tick. If the session is closed by then,
  // the link layer counts it as dropped.
  virtual Traffic& traffic_for(SpineId spine) = 0;
};

// Told what a switch chip's counters would show.
class ArrivalListener {
 public:
  virtual ~ArrivalListener() = default;

  // `runs`, in order of destination, are all that came from the servers between `start` and `end`, which are
  // in the past. A ToR's steps follow each other in time. A read of the counters that shows a large change is
  // a step of its own, even if it has no runs. Returns whether the step brought news that should not wait.
  virtual bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) = 0;
  // A hint that a step of `src` is about to be told.
  virtual void expect(TorId /*src*/) const {}
};

}  // namespace heliostat
