#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>

#include "fabric/fabric.h"
#include "formats/trace_row.h"
#include "protocol/demand_view.h"

namespace heliostat {

// Turns the changes of ToRs' counters into the rows of a trace, with the same bytes. A step of a pair's rate
// that fell inside a read is put back where it was, and brief wobbles share a row.
class DemandTrace {
 public:
  DemandTrace(const Fabric& fabric, RowSink sink);

  // The change happens at `at` in the trace, or with the pair's last if that was later.
  Result<> take(Duration at, const CountedChange& change);
  Result<> silence(Duration at, TorId src);

  // Of the rows so far, those that go to kAllTors.
  [[nodiscard]] Bytes spread_bytes() const { return spread_bytes_; }
  // About what the trace would hold if it ended then.
  [[nodiscard]] Bytes bytes_until(Duration at) const;

 private:
  struct Level {
    Duration since{};
    Rate rate;
  };
  // A row that may still grow. At any mean between the two bounds, in bytes a nanosecond, it is never further
  // than the tolerance from what was counted.
  struct OpenRow {
    Duration start{};
    Duration end{};
    Bytes bytes;
    double lowest_mean = 0;
    double highest_mean = std::numeric_limits<double>::infinity();
  };
  struct Pair {
    OpenRow row;
    Level earlier;  // It is in no row yet, as the next change may move its end.
    Level present;
  };

  Result<> set_rate(Duration at, TorId src, TorId dst, Rate rate);
  Result<> extend(TorId src, TorId dst, OpenRow& row, Level level, Duration until);
  Result<> write(TorId src, TorId dst, OpenRow row, ServerEnds servers = {});

  Duration read_period_;
  Bytes tolerance_;
  IdVector<TorId, boost::unordered_flat_map<TorId, Pair>> pairs_;
  RowSink sink_;
  Bytes written_;
  Bytes spread_bytes_;
};

}  // namespace heliostat
