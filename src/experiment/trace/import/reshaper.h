// Cuts, speeds up, scales and tiles a recording's rows on their way into a trace.
#pragma once

#include "experiment/trace/import/intake.h"
#include "formats/scaling.h"
#include "formats/trace_file.h"

namespace heliostat {

class Reshaper {
 public:
  // `origin` is the time in the recording from which the cut counts.
  Reshaper(ImportIntake& intake, Duration origin, TraceWriter& writer);

  // Rows come in time order. Errors about bad input name the row's line.
  Result<> add(const TraceRow& row);
  // Its steps get their numbers as ids. Call it last. Returns the totals of all that has been written.
  Result<TraceTotals> add(const JobGraph& graph);

 private:
  // A job's row that sends nothing, which the intake has counted as skipped.
  Result<> add_computing(const TraceRow& row);
  [[nodiscard]] bool holds(Duration time) const {
    return time >= reshaping_.from && time < reshaping_.to.value_or(Duration::max());
  }
  // The part of the row inside the cut, counted from the cut's start. It may have no bytes.
  [[nodiscard]] TraceRow cut(TraceRow row) const;
  [[nodiscard]] Result<Duration> sped_up(Duration time) const;
  Result<> write(TraceRow row);
  // Speeds it up, and scales it.
  Result<> resize(TraceRow& row);
  Result<> write(const JobGraph& graph, StepIndex index, Duration earliest_start, TraceTotals& totals);
  [[nodiscard]] std::string job_in_tile(std::uint32_t job, std::size_t tile) const;
  Result<> write_for_each_pair(const TraceRow& row);
  Result<> write_in_each_tile(TraceRow row);

  ImportIntake& intake_;
  const Reshaping& reshaping_;
  Duration origin_;
  TraceWriter& writer_;
  ByteScaler scaler_;
  std::size_t rows_for_pairs_ = 0;
  std::map<std::pair<std::uint32_t, std::size_t>, std::string> group_texts_;  // By group and tile.
};

}  // namespace heliostat
