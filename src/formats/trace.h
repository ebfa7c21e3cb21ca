// Recorded traffic, checked and put in time order.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "formats/jobs/job_list.h"

namespace heliostat {

class SlabStore;
class JobGraph;

// In a results folder: a trace that needs a graph, as ordinary rows with the starts that they had.
inline constexpr std::string_view kPlayedTraceFile = "played-trace.csv";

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
  // Refuses a trace that needs a graph.
  static Result<Trace> load(const std::filesystem::path& path, std::size_t tors);
  static Result<Trace> load_with_graph(const std::filesystem::path& path, std::size_t tors);
  // Takes the rows that `produce` hands to its sink, in any order. Their ToRs must be below `tors`.
  static Result<Trace> collect(const std::function<Result<>(const RowSink&)>& produce, std::size_t tors);
  static Result<Trace> from_rows(const std::vector<TraceRow>& rows, std::size_t tors);

  // Those that the rows' numbers stand for.
  void set_jobs(std::vector<Job> jobs) { jobs_ = std::make_shared<const std::vector<Job>>(std::move(jobs)); }
  // Call it once, after set_jobs(). Its rows count in the totals and the jobs as if flows took no time. An
  // error starts with a line's number.
  Result<> add_graph(JobGraph graph);
  // With ordinary rows in place of its graph, which start as they would if flows took no time.
  [[nodiscard]] Result<Trace> at_earliest_starts() const;

  [[nodiscard]] const std::vector<Job>& jobs() const { return *jobs_; }
  // The rows that only the fast engine can play, since it must find their starts or their flows. Null if
  // there are none.
  [[nodiscard]] const JobGraph* graph() const { return graph_.get(); }
  // The other rows, whose source lies in [first, end). The cursor may outlive the trace.
  [[nodiscard]] std::unique_ptr<TraceCursor> rows(TorId first, TorId end) const;
  // Those of all sources, without the first `skipped`. It takes no longer to skip many rows than few.
  [[nodiscard]] std::unique_ptr<TraceCursor> rows_after(std::uint64_t skipped) const;
  [[nodiscard]] std::uint64_t row_count() const { return totals_.rows; }
  [[nodiscard]] Bytes bytes() const { return totals_.bytes; }
  // Of rows whose source is their destination. They never enter the fabric, and are in no other figure.
  [[nodiscard]] Bytes local_bytes() const { return totals_.local_bytes; }
  [[nodiscard]] Duration length() const { return totals_.length; }       // The latest start plus duration.
  [[nodiscard]] std::size_t tors_named() const { return totals_.tors; }  // One more than the highest.
  [[nodiscard]] bool names_servers() const { return totals_.names_servers; }
  // The same for the same rows, in whatever order.
  [[nodiscard]] std::string digest() const { return fmt::format("{:016x}", digest_); }
  // Likewise, for what rows() yields.
  [[nodiscard]] std::uint64_t digest_of_rows(TorId first, TorId end) const;

 private:
  Trace(std::shared_ptr<const SlabStore> store, const TraceTotals& totals,
        std::vector<std::uint64_t> digests);

  std::shared_ptr<const SlabStore> store_;
  TraceTotals totals_;
  std::vector<std::uint64_t> digests_;  // Of the ordinary rows from each ToR.
  std::uint64_t digest_;
  std::shared_ptr<const std::vector<Job>> jobs_ = std::make_shared<const std::vector<Job>>();
  std::shared_ptr<const JobGraph> graph_;
};

}  // namespace heliostat
