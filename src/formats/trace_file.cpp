#include "formats/trace_file.h"

#include <fmt/compile.h>

#include <algorithm>

#include "formats/text/chunks.h"
#include "formats/text/sealed_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kFlushBytes = std::size_t{256} << 10;

enum Column : std::uint8_t { kStart, kSrc, kDst, kBytes, kDuration, kSrcServer, kDstServer, kServersPerTor };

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
  TraceRow row{.line = csv.lines().line_number()};
  row.start = HELIO_TRY(csv.parse(kStart, parse_us));
  row.src = HELIO_TRY(csv.parse(kSrc, parse_tor, tors));
  row.dst = csv.text(kDst) == "*" ? kAllTors : HELIO_TRY(csv.parse(kDst, parse_tor, tors));
  row.bytes = Bytes(HELIO_TRY(csv.parse(kBytes, parse_whole, kMaxRowBytes.value)));
  if (!csv.text(kDuration).empty()) row.duration = HELIO_TRY(csv.parse(kDuration, parse_us));
  row.servers = HELIO_TRY(parse_servers(csv, row));
  return row;
}

Result<> read_trace_file(const std::filesystem::path& path, std::size_t tors, const RowSink& sink) {
  LineReader lines = HELIO_TRY(LineReader::open(path));
  CsvReader csv = HELIO_TRY(open_trace_rows(std::move(lines)));
  const RowSink deliver = [&](const TraceRow& row) -> Result<> {
    Result<> taken = sink(row);
    if (taken || taken.error().kind != Error::Kind::kBadInput) return taken;
    return bad_input("{}:{}: {}", path.string(), row.line, taken.error().message);
  };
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

void TraceWriter::name_servers() {
  names_servers_ = true;
  text_.resize(text_.size() - 1);
  text_.append(std::string_view(",src_server,dst_server,servers_per_tor\n"));
}

Result<> TraceWriter::write(const TraceRow& row) {
  if (!HELIO_TRY(totals_.add(row))) return {};
  std::array<char, 96> line;  // Three 64-bit numbers and five of 16 bits need 93.
  char* end = fmt::format_to(line.data(), FMT_COMPILE("{},{},"), whole_us(row.start), row.src.value);
  end =
      row.dst == kAllTors ? fmt::format_to(end, "*") : fmt::format_to(end, FMT_COMPILE("{}"), row.dst.value);
  end = fmt::format_to(end, FMT_COMPILE(",{},{}"), row.bytes.value, whole_us(row.duration));
  if (names_servers_) {
    const auto [src, dst, per_tor] = row.servers;
    end = per_tor == 0 ? fmt::format_to(end, ",,,")
                       : fmt::format_to(end, FMT_COMPILE(",{},{},{}"), src, dst, per_tor);
  }
  *end++ = '\n';
  text_.append(line.data(), end);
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
