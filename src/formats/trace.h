// Recorded traffic, checked and put in time order.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "formats/trace_row.h"

namespace heliostat {

class SlabStore;

// Yields rows in order of start, then line. Not thread-safe; different cursors are independent.
class TraceCursor {
 public:
  virtual ~TraceCursor() = default;
  virtual std::optional<TraceRow> next() = 0;
};

// Holds its rows in a temporary file, so that memory does not grow with the length of the trace. Copies
// share that file. Rows of no bytes are left out. Thread-safe.
class Trace {
 public:
  static Result<Trace> load(const std::filesystem::path& path, std::size_t tors);
  // Takes the rows that `produce` hands to its sink, in any order. Their ToRs must be below `tors`.
  static Result<Trace> collect(const std::function<Result<>(const RowSink&)>& produce, std::size_t tors);
  static Result<Trace> from_rows(const std::vector<TraceRow>& rows, std::size_t tors);

  // The rows whose source lies in [first, end). The cursor may outlive the trace.
  [[nodiscard]] std::unique_ptr<TraceCursor> rows(TorId first, TorId end) const;
  [[nodiscard]] std::uint64_t row_count() const { return totals_.rows; }
  [[nodiscard]] Bytes bytes() const { return totals_.bytes; }
  // Of rows whose source is their destination. They never enter the fabric, and are in no other figure.
  [[nodiscard]] Bytes local_bytes() const { return totals_.local_bytes; }
  [[nodiscard]] Duration length() const { return totals_.length; }       // The latest start plus duration.
  [[nodiscard]] std::size_t tors_named() const { return totals_.tors; }  // One more than the highest.
  // The same for the same rows, in whatever order.
  [[nodiscard]] std::string digest() const { return fmt::format("{:016x}", digest_); }

 private:
  Trace(std::shared_ptr<const SlabStore> store, const TraceTotals& totals, std::uint64_t digest)
      : store_(std::move(store)), totals_(totals), digest_(digest) {}

  std::shared_ptr<const SlabStore> store_;
  TraceTotals totals_;
  std::uint64_t digest_;
};

}  // namespace heliostat
