#pragma once

#include "fabric/demand.h"
#include "formats/trace_row.h"

namespace heliostat {

// Turns the rows that ToRs report into those of a trace: one for each span in which a pair's rate hardly
// changed. What a ToR reports only in sum goes to kAllTors.
class DemandTrace {
 public:
  DemandTrace(std::size_t tors, RowSink sink) : senders_(tors), sink_(std::move(sink)) {}

  // The row holds from `at` on, or from the ToR's last row if that is later. An empty one ends all its spans.
  Result<> take(Duration at, const RowView& row);

  [[nodiscard]] Bytes spread_bytes() const { return spread_bytes_; }
  // What the trace would hold if it ended then.
  [[nodiscard]] Bytes bytes_until(Duration at) const;

 private:
  struct Span {
    TorId dst;
    Rate first_rate;
    Rate rate;
    Duration start{};
    Duration rate_since{};
    Bytes bytes;  // Until `rate_since`.

    void count_until(Duration at);
  };
  struct Sender {
    Duration at{};
    std::vector<Span> spans;  // In order of destination.
  };

  Result<> end(TorId src, Span span, Duration at);

  IdVector<TorId, Sender> senders_;
  RowSink sink_;
  std::vector<Span> next_;  // Scratch.
  Bytes written_;
  Bytes spread_bytes_;
};

}  // namespace heliostat
