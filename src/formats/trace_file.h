// Reads and writes trace files (CSV).
#pragma once

#include <fmt/format.h>

#include <filesystem>

#include "formats/jobs/collective.h"
#include "formats/text/csv_reader.h"
#include "formats/text/output_file.h"
#include "formats/trace_row.h"

namespace heliostat {

// A ToR's number in a fabric of `tors`. An error names the cause only.
Result<TorId> parse_tor(std::string_view text, std::size_t tors);

// For any table that holds rows of a trace. The columns in `more` are numbered from kTraceColumns.
inline constexpr std::size_t kTraceColumns = 8;
Result<CsvReader> open_trace_rows(LineReader lines, const std::vector<CsvColumn>& more = {});
Result<TraceRow> parse_trace_row(const CsvReader& csv, std::size_t tors);

// The same with the columns of jobs, which begin with `job`, `id` and `after`. Those in `more` follow them.
inline constexpr std::size_t kJobRowColumns = kTraceColumns + 7;
Result<CsvReader> open_job_rows(LineReader lines, const std::vector<CsvColumn>& more = {});
// For a row of such a table that waits for no other. Its start includes its delay.
Result<TraceRow> parse_delayed_row(const CsvReader& csv, std::size_t tors);

// What a row says of its place in a job. The texts are valid only during the call that hands them over.
struct JobCells {
  std::string_view job;
  std::string_view id;
  std::string_view after;
  Duration delay{};
  std::optional<Collective> collective;
  std::string_view tors;
  bool announced = false;

  [[nodiscard]] bool only_name_job() const {
    return id.empty() && after.empty() && !collective && !announced;
  }
};
using JobRowSink = std::function<Result<>(const TraceRow&, const JobCells&)>;
// The job of every row, in a file that has the column `after` and no column `job`.
inline constexpr std::string_view kOnlyJob = "trace";

// Hands over every row in file order, on any one thread at a time. The sink's errors about bad input gain the
// file and line.
Result<> read_trace_file(const std::filesystem::path& path, std::size_t tors, const JobRowSink& sink);

// Writes only what loads again: it holds the rows to a trace's limits, and leaves out those that put nothing
// into the fabric and are part of no job. The file appears on commit().
class TraceWriter {
 public:
  static Result<TraceWriter> create(const std::filesystem::path& path);
  explicit TraceWriter(std::unique_ptr<OutputFile> file);

  // Each adds columns: for a flow's servers, for its job, and for the rest of JobCells. Call those that are
  // needed in this order, before the first write().
  void name_servers();
  void name_jobs();
  void name_waits();
  // Times must be whole microseconds.
  Result<> write(const TraceRow& row, const JobCells& cells = {});
  Result<> commit();
  [[nodiscard]] const TraceTotals& totals() const { return totals_; }

 private:
  void add_columns(std::string_view names);
  Result<> flush();

  std::unique_ptr<OutputFile> file_;
  fmt::memory_buffer text_;
  TraceTotals totals_;
  bool names_servers_ = false;
  bool names_jobs_ = false;
  bool names_waits_ = false;
};

}  // namespace heliostat
