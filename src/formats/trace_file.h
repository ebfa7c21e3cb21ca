// Reads and writes trace files (CSV).
#pragma once

#include <fmt/format.h>

#include <filesystem>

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

// Hands over every row in file order, on any one thread at a time. The sink's errors about bad input gain the
// file and line.
Result<> read_trace_file(const std::filesystem::path& path, std::size_t tors, const RowSink& sink);

// Writes only what loads again: it holds the rows to a trace's limits, and leaves out those that put nothing
// into the fabric. The file appears on commit().
class TraceWriter {
 public:
  static Result<TraceWriter> create(const std::filesystem::path& path);

  // Adds the columns that name a flow's servers. Call it before the first write().
  void name_servers();
  // Times must be whole microseconds.
  Result<> write(const TraceRow& row);
  Result<> commit();
  [[nodiscard]] const TraceTotals& totals() const { return totals_; }

 private:
  explicit TraceWriter(std::unique_ptr<OutputFile> file);
  Result<> flush();

  std::unique_ptr<OutputFile> file_;
  fmt::memory_buffer text_;
  TraceTotals totals_;
  bool names_servers_ = false;
};

}  // namespace heliostat
