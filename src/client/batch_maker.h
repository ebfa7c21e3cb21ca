#pragma once

#include <deque>

#include "client/trace_player.h"

namespace heliostat {

struct DueBatch {
  Duration due;  // From the start of the trace. All its steps have ended by then.
  Bytes bytes;
  ArrivalBatch batch;
};
// Batches in the order that they are due.
using Stretch = std::deque<DueBatch>;

// Decides which of a host's steps travel together, and when. That depends on the trace alone, so it can be
// worked out ahead, and on any one thread.
class BatchMaker {
 public:
  // The site outlives this.
  BatchMaker(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows)
      : settings_(site.fabric.data_plane), player_(site, host, std::move(rows)) {}

  // The batches of the next few milliseconds that have any. Empty once the trace is over.
  Stretch next_stretch();

 private:
  [[nodiscard]] std::optional<Duration> next_due() const;
  ArrivalBatch make(Duration due);

  const DataPlaneSettings& settings_;
  TracePlayer player_;
  Duration earliest_{};  // For the next batch.
  ArrivalBatch draft_;   // Kept for its capacity.
};

}  // namespace heliostat
