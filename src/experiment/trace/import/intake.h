// What an importer has read so far, on the recording's own clock.
#pragma once

#include "experiment/trace/import/import.h"
#include "experiment/trace/import/timeline.h"
#include "formats/jobs/job_graph.h"
#include "formats/jobs/job_list.h"
#include "formats/store/external_sorter.h"
#include "formats/text/line_reader.h"

namespace heliostat {

// A reader count()s every record, and then either skip()s or keep()s it.
class ImportIntake {
 public:
  explicit ImportIntake(const ImportOptions& options) : options_(options) {}

  [[nodiscard]] const ImportOptions& options() const { return options_; }
  [[nodiscard]] ImportReport& report() { return report_; }

  Result<> count(const TraceRow& row);
  // Counts more bytes for a row, such as those that its counter lost by wrapping.
  Result<> count_bytes(const TraceRow& row, Bytes bytes);
  void skip(SkipCause cause, Bytes bytes) { report_.skipped[cause].add(bytes); }
  // Skips a row that would put nothing into the fabric. That of a trace's job is still written, as it stands
  // for computing.
  Result<> keep(const TraceRow& row);

  JobList& jobs() { return jobs_; }
  // Counts and keeps the rows that wait for each other. Call it once at most.
  Result<> keep(JobGraph graph);
  [[nodiscard]] const std::optional<JobGraph>& graph() const { return graph_; }

  // Passes on the error in reading a record, unless the user asked for such records to be skipped.
  Result<> malformed(const Error& error);
  // The same for a counted row that lasts too long to be true. False if it was skipped.
  Result<bool> check_duration(const TraceRow& row);
  // The same for one that no rack could send in its time.
  Result<bool> check_rate(const TraceRow& row);
  // The same for the kept rows that lie far from the rest. Call it once, after the last keep().
  Result<> check_times();

  // Puts the file and the row's line in front of an error about bad input.
  [[nodiscard]] std::unexpected<Error> error_at(const TraceRow& row, const Error& error) const;

  // The recording spans at least this many ToRs, though some may be silent.
  void span_tors(std::size_t tors) { tors_ = std::max(tors_, tors); }
  [[nodiscard]] std::size_t tors() const { return tors_; }
  [[nodiscard]] bool names_servers() const { return names_servers_; }  // Some kept row does.

  [[nodiscard]] const TimeGrain& grain() const { return recording_.grain; }  // After check_times().

  Result<> drain_in_time_order(auto&& take) {
    return rows_.drain([&](const TraceRow& row) -> Result<> {
      if (recording_.holds(row)) return take(row);
      skip(SkipCause::kMalformed, row.bytes);
      return {};
    });
  }

 private:
  [[nodiscard]] Duration max_gap() const;
  Result<> wrong_time(const TraceRow& row, const std::string& cause, bool warn);
  void warn_of_silence();

  const ImportOptions& options_;
  ImportReport report_;
  std::size_t tors_ = 0;
  Timeline timeline_;
  JobList jobs_;
  std::optional<JobGraph> graph_;
  Stretch recording_;
  bool names_servers_ = false;
  bool warned_of_duration_ = false;
  bool warned_of_rate_ = false;
  ExternalSorter<TraceRow, InTimeOrder> rows_;
};

}  // namespace heliostat
