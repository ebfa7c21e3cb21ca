#pragma once

#include <deque>

#include "emulation/feeders/trace_player.h"

namespace heliostat {

struct DueBatch {
  Duration due;  // From the start of the trace. All its steps have ended by then.
  Bytes bytes;
  ArrivalBatch batch;
};
// Batches in the order that they are due.
using DueBatches = std::deque<DueBatch>;

// Puts the steps that one read of a host's counters ends into a batch, due at that read. That depends only on
// the trace and its start, so it can be worked out ahead, and on any one thread.
class BatchMaker {
 public:
  // The trace begins at `start`.
  BatchMaker(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start)
      : start_(start), player_(site, host, std::move(rows), start) {}

  // The batches of the next few milliseconds that have any. Empty once the trace is over.
  DueBatches next_stretch();

 private:
  Time start_;
  TracePlayer player_;
  ArrivalBatch draft_;  // Kept for its capacity.
};

}  // namespace heliostat
