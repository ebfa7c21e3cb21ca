#include "formats/trace_file.h"

#include <fmt/compile.h>

#include <algorithm>

#include "formats/text/chunks.h"
#include "formats/text/sealed_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kFlushBytes = std::size_t{256} << 10;

enum Column : std::uint8_t { kStart, kSrc, kDst, kBytes, kDuration, kSrcServer, kDstServer, kServersPerTor };
enum JobColumn : std::uint8_t { kJob = kTraceColumns, kId, kAfter, kDelay, kCollective, kTors, kAnnounce };

bool looks_like_duration(std::string_view column) {
  const std::string name = plain_name(column);
  const auto is_timed = [&](std::string_view stem) {
    return std::ranges::any_of(std::array{"s", "sec", "ms", "us", "ns"},
                               [&](const char* unit) { return name == std::string(stem) + unit; });
  };
  return name.starts_with("dur") || name.ends_with("dur") || name.contains("duration") ||
         name.starts_with("elapsed") ||
         std::ranges::any_of(std::array{"len", "length", "end", "stop"}, is_timed);
}

// Ignoring such a column would quietly turn every row into a flow without a duration.
Result<> check_no_misnamed_duration(const CsvReader& csv) {
  const auto found = std::ranges::find_if(csv.header(), looks_like_duration);
  if (csv.has(kDuration) || found == csv.header().end()) return {};
  return csv.lines().error(
      "the column {} must be duration_us, in microseconds; if the rows are flows with no duration, add an "
      "empty duration_us column",
      in_quotes(*found));
}

// Ignoring such a column would quietly make a job far quicker than it is.
Result<> check_no_misnamed_waits(const CsvReader& csv) {
  for (const std::string& column : csv.header()) {
    const std::string name = plain_name(column);
    if ((csv.has(kAfter) || csv.has(kCollective)) && !csv.has(kDelay) && name.contains("delay"))
      return csv.lines().error(
          "the column {} must be delay_us, in microseconds; if it is no row's delay, add an empty delay_us "
          "column",
          in_quotes(column));
    const bool names_waits = name.starts_with("after") || name.starts_with("depend") || name == "deps";
    if (csv.has(kId) && !csv.has(kAfter) && names_waits)
      return csv.lines().error(
          "the column {} must be named after; if no row waits, add an empty column of that name",
          in_quotes(column));
  }
  return {};
}

Result<Duration> parse_us(std::string_view text) {
  // TraceTotals has the real limit, and words it better. This one only keeps sums in range.
  return std::chrono::microseconds(HELIO_TRY(parse_whole(text, whole_us(Duration::max()) / 2)));
}

Result<ServerEnds> parse_servers(const CsvReader& csv, const TraceRow& row) {
  if (csv.text(kServersPerTor).empty()) {
    if (row.duration > 0ns || (csv.text(kSrcServer).empty() && csv.text(kDstServer).empty()))
      return ServerEnds();
    return csv.lines().error(
        "a flow that names a server needs servers_per_tor, which gives the speed of its link");
  }
  const std::int64_t per_tor = HELIO_TRY(csv.parse(kServersPerTor, parse_whole, ServerEnds::kMostPerTor));
  if (per_tor == 0) return csv.lines().error("servers_per_tor must be at least 1, or empty");
  if (row.duration > 0ns)
    return csv.lines().error("a row with a duration has its own rate, so leave its servers_per_tor empty");
  if (!csv.has(kSrcServer) || !csv.has(kDstServer))
    return csv.lines().error("servers_per_tor needs the columns src_server and dst_server");
  return ServerEnds{static_cast<std::uint16_t>(HELIO_TRY(csv.parse(kSrcServer, parse_whole, per_tor - 1))),
                    static_cast<std::uint16_t>(HELIO_TRY(csv.parse(kDstServer, parse_whole, per_tor - 1))),
                    static_cast<std::uint16_t>(per_tor)};
}

// All but the start.
Result<TraceRow> parse_transfer(const CsvReader& csv, std::size_t tors) {
  TraceRow row{.line = csv.lines().line_number()};
  row.src = HELIO_TRY(csv.parse(kSrc, parse_tor, tors));
  row.dst = csv.text(kDst) == "*" ? kAllTors : HELIO_TRY(csv.parse(kDst, parse_tor, tors));
  row.bytes = Bytes(HELIO_TRY(csv.parse(kBytes, parse_whole, kMaxRowBytes.value)));
  if (!csv.text(kDuration).empty()) row.duration = HELIO_TRY(csv.parse(kDuration, parse_us));
  row.servers = HELIO_TRY(parse_servers(csv, row));
  return row;
}

bool has_job_columns(const CsvReader& csv) {
  return csv.has(kJob) || csv.has(kAfter) || csv.has(kCollective) || csv.has(kAnnounce);
}

// In a file with no other column of jobs, delay_us is some other program's.
Result<Duration> parse_delay(const CsvReader& csv) {
  if (!has_job_columns(csv) || csv.text(kDelay).empty()) return Duration();
  return csv.parse(kDelay, parse_us);
}

// The delay of a row that waits for no other counts from its own start.
void delay_start(TraceRow& row, Duration delay) {
  row.start = std::min(row.start + delay, 2 * kMaxTraceLength);
}

// Without `after`, a column named id is some other program's, as is `tors` without `collective`.
Result<JobCells> parse_job_cells(const CsvReader& csv) {
  JobCells cells{.job = csv.has(kJob) || !csv.has(kAfter) ? csv.text(kJob) : kOnlyJob};
  if (csv.has(kAfter)) {
    cells.id = csv.text(kId);
    cells.after = csv.text(kAfter);
  }
  cells.delay = HELIO_TRY(parse_delay(csv));
  if (!csv.text(kAnnounce).empty()) cells.announced = HELIO_TRY(csv.parse(kAnnounce, parse_whole, 1)) == 1;
  if (csv.has(kCollective)) cells.tors = csv.text(kTors);
  if (!csv.text(kCollective).empty() || !cells.tors.empty())
    cells.collective = HELIO_TRY(csv.parse(kCollective, parse_collective));
  return cells;
}

Result<TraceRow> parse_collective_row(const CsvReader& csv) {
  for (const Column column : {kSrc, kDst, kSrcServer, kDstServer, kServersPerTor}) {
    if (!csv.text(column).empty())
      return csv.lines().error("a collective runs among its tors, so leave its {} empty", csv.name(column));
  }
  if (!csv.text(kDuration).empty() && HELIO_TRY(csv.parse(kDuration, parse_us)) > 0s)
    return csv.lines().error("a collective goes as fast as it can, so leave its {} empty",
                             csv.name(kDuration));
  return TraceRow{.bytes = Bytes(HELIO_TRY(csv.parse(kBytes, parse_whole, kMaxRowBytes.value))),
                  .line = csv.lines().line_number()};
}

Result<> parse_job_rows(CsvReader& csv, std::size_t tors, const JobRowSink& sink) {
  while (HELIO_TRY(csv.next())) {
    JobCells cells = HELIO_TRY(parse_job_cells(csv));
    TraceRow row = HELIO_TRY(cells.collective ? parse_collective_row(csv) : parse_transfer(csv, tors));
    if (cells.after.empty() || !csv.text(kStart).empty()) row.start = HELIO_TRY(csv.parse(kStart, parse_us));
    if (cells.after.empty()) delay_start(row, std::exchange(cells.delay, 0s));
    HELIO_TRY(sink(row, cells));
  }
  return {};
}

Result<> parse_rows(CsvReader& csv, std::size_t tors, const RowSink& sink) {
  while (HELIO_TRY(csv.next())) {
    const TraceRow row = HELIO_TRY(parse_trace_row(csv, tors));
    HELIO_TRY(sink(row));
  }
  return {};
}

}  // namespace

Result<TorId> parse_tor(std::string_view text, std::size_t tors) {
  const auto number = static_cast<std::size_t>(HELIO_TRY(parse_whole(text, INT64_MAX)));
  if (number >= tors) return bad_input("there is no ToR {} in a fabric of {}, numbered from 0", number, tors);
  return TorId(number);
}

Result<CsvReader> open_trace_rows(LineReader lines, const std::vector<CsvColumn>& more) {
  std::vector<CsvColumn> columns = {{{"start_us"}},
                                    {{"src"}},
                                    {{"dst"}},
                                    {{"bytes"}},
                                    {{"duration_us"}, false},
                                    {{"src_server"}, false},
                                    {{"dst_server"}, false},
                                    {{"servers_per_tor"}, false}};
  static_assert(kServersPerTor + 1 == kTraceColumns);
  columns.insert(columns.end(), more.begin(), more.end());
  CsvReader csv = HELIO_TRY(CsvReader::open(std::move(lines), columns));
  HELIO_TRY(check_no_misnamed_duration(csv));
  return csv;
}

Result<TraceRow> parse_trace_row(const CsvReader& csv, std::size_t tors) {
  const Duration start = HELIO_TRY(csv.parse(kStart, parse_us));
  Result<TraceRow> row = parse_transfer(csv, tors);
  if (row) row->start = start;
  return row;
}

Result<CsvReader> open_job_rows(LineReader lines, const std::vector<CsvColumn>& more) {
  std::vector<CsvColumn> job_columns;
  for (const char* name : {"job", "id", "after"})
    job_columns.push_back({.names = {name}, .required = false, .holds_names = true});
  for (const char* name : {"delay_us", "collective", "tors", "announce"})
    job_columns.push_back({{name}, false});
  static_assert(kAnnounce + 1 == kJobRowColumns);
  job_columns.insert(job_columns.end(), more.begin(), more.end());
  return open_trace_rows(std::move(lines), job_columns);
}

Result<TraceRow> parse_delayed_row(const CsvReader& csv, std::size_t tors) {
  TraceRow row = HELIO_TRY(parse_trace_row(csv, tors));
  delay_start(row, HELIO_TRY(parse_delay(csv)));
  return row;
}

Result<> read_trace_file(const std::filesystem::path& path, std::size_t tors, const JobRowSink& sink) {
  LineReader lines = HELIO_TRY(LineReader::open(path));
  CsvReader csv = HELIO_TRY(open_job_rows(std::move(lines)));
  HELIO_TRY(check_no_misnamed_waits(csv));
  const auto deliver = [&](const TraceRow& row, const JobCells& cells = {}) -> Result<> {
    Result<> taken = sink(row, cells);
    if (taken || taken.error().kind != Error::Kind::kBadInput) return taken;
    return bad_input("{}:{}: {}", path.string(), row.line, taken.error().message);
  };
  if (has_job_columns(csv)) return parse_job_rows(csv, tors, deliver);
  const auto parse_chunk = [&](LineReader chunk) -> ChunkDelivery {
    CsvReader part = csv.reader_of(std::move(chunk));
    std::vector<TraceRow> rows;
    Result<> parsed = parse_rows(part, tors, [&](const TraceRow& row) -> Result<> {
      rows.push_back(row);
      return {};
    });
    return [&deliver, rows = std::move(rows), parsed = std::move(parsed)]() -> Result<> {
      for (const TraceRow& row : rows) HELIO_TRY(deliver(row));
      return parsed;
    };
  };
  // A quoted field may run over several lines, and so into the next chunk.
  HELIO_TRY(read_chunks(csv.lines(), parse_chunk, '"'));
  return parse_rows(csv, tors, deliver);
}

Result<TraceWriter> TraceWriter::create(const std::filesystem::path& path) {
  return TraceWriter(HELIO_TRY(create_sealed_file(path, kTraceKind)));
}

TraceWriter::TraceWriter(std::unique_ptr<OutputFile> file) : file_(std::move(file)) {
  text_.append(std::string_view("start_us,src,dst,bytes,duration_us\n"));
}

void TraceWriter::add_columns(std::string_view names) {
  text_.resize(text_.size() - 1);
  fmt::format_to(fmt::appender(text_), ",{}\n", names);
}

void TraceWriter::name_servers() {
  names_servers_ = true;
  add_columns("src_server,dst_server,servers_per_tor");
}

void TraceWriter::name_jobs() {
  names_jobs_ = true;
  add_columns("job");
}

void TraceWriter::name_waits() {
  names_waits_ = true;
  add_columns("id,after,delay_us,collective,tors,announce");
}

Result<> TraceWriter::write(const TraceRow& row, const JobCells& cells) {
  if (!HELIO_TRY(totals_.add(row)) && cells.job.empty() && cells.only_name_job()) return {};
  std::array<char, 96> line;  // Three 64-bit numbers and five of 16 bits need 93.
  char* end = fmt::format_to(line.data(), FMT_COMPILE("{},"), whole_us(row.start));
  if (cells.collective) {
    *end++ = ',';
  } else if (row.dst == kAllTors) {
    end = fmt::format_to(end, FMT_COMPILE("{},*"), row.src.value);
  } else {
    end = fmt::format_to(end, FMT_COMPILE("{},{}"), row.src.value, row.dst.value);
  }
  end = fmt::format_to(end, FMT_COMPILE(",{},{}"), row.bytes.value, whole_us(row.duration));
  if (names_servers_) {
    const auto [src, dst, per_tor] = row.servers;
    end = per_tor == 0 ? fmt::format_to(end, ",,,")
                       : fmt::format_to(end, FMT_COMPILE(",{},{},{}"), src, dst, per_tor);
  }
  text_.append(line.data(), end);
  if (names_jobs_) fmt::format_to(fmt::appender(text_), FMT_COMPILE(",{}"), csv_cell(cells.job));
  if (names_waits_) {
    if (cells.after.size() + cells.tors.size() > kMaxLineBytes - 4096)
      return bad_input("the row waits for more rows than a line of {} bytes can name", kMaxLineBytes);
    fmt::format_to(fmt::appender(text_), FMT_COMPILE(",{},{},{},{},{},{}"), cells.id, cells.after,
                   whole_us(cells.delay), cells.collective ? name_of(*cells.collective) : "", cells.tors,
                   cells.announced ? "1" : "");
  }
  text_.push_back('\n');
  return text_.size() >= kFlushBytes ? flush() : Result<>();
}

Result<> TraceWriter::commit() {
  HELIO_TRY(flush());
  return file_->commit();
}

Result<> TraceWriter::flush() {
  HELIO_TRY(file_->write({text_.data(), text_.size()}));
  text_.clear();
  return {};
}

}  // namespace heliostat
