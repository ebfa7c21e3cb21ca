// The output of `nfdump -o csv`. Its column names changed in 1.7.5. Its bytes are scaled for sampling
// already.
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "experiment/trace/import/flow_records.h"
#include "experiment/trace/import/readers.h"
#include "formats/text/csv_reader.h"
#include "formats/text/timestamp.h"

namespace heliostat {
namespace nfdump {
namespace {

constexpr std::ptrdiff_t kTotalsInSummary = 6;

enum Column : std::uint8_t {
  kStart,
  kSrc,
  kDst,
  kBytes,
  kDuration,
  kEnd,
  kReplyBytes,
  kProtocol,
  kSrcPort,
  kDstPort,
  kExporter,
  kDirection,
  kReceived,
  kExporterId,
  kEngine,
  kVersion,
  kDomain,
  kPoint,
  kIn,
  kOut,
  kInVlan,
  kOutVlan,
  kInVrf,
  kTos,
  kSrcTos
};

std::vector<CsvColumn> columns() {
  return {{{"ts", "firstSeen"}},         {{"sa", "srcAddr"}},
          {{"da", "dstAddr"}},           {{"ibyt", "bytes", "inBytes"}},
          {{"td", "duration"}, false},   {{"te", "lastSeen"}, false},
          {{"obyt", "outBytes"}, false}, {{"pr", "proto"}, false},
          {{"sp", "srcPort"}, false},    {{"dp", "dstPort"}, false},
          {{"ra", "routerIP"}, false},   {{"dir", "direction"}, false},
          {{"tr", "received"}, false},   {{"exid", "exporterID"}, false},
          {{"eng", "engine"}, false},    {{"version"}, false},
          {{"obsDomainID"}, false},      {{"obsPointID"}, false},
          {{"in", "input"}, false},      {{"out", "output"}, false},
          {{"svln", "srcVlan"}, false},  {{"dvln", "dstVlan"}, false},
          {{"ingressVrfID"}, false},     {{"tos"}, false},
          {{"stos", "srcTos"}, false}};
}

std::uint64_t hash_of(const CsvReader& csv, auto... columns) {
  return hash_parts({(csv.has(columns) ? hash_text(csv.text(columns)) : 0)...});
}

struct BothWays {
  FlowRecord request;
  Bytes reply_bytes;
};

// 0 for a missing time, which nfdump may print as the first day of 1970 in the local zone.
Result<Duration> parse_time(const CsvReader& csv, Column column) {
  if (!csv.has(column)) return 0s;
  const Duration time = HELIO_TRY(csv.parse(column, parse_timestamp));
  return time < 24h ? 0s : time;
}

// 0 if the record lacks a start or an end, from which nfdump works out a duration that makes no sense.
Result<Duration> parse_duration(const CsvReader& csv, Duration start) {
  if (start == 0s) return 0s;
  if (csv.has(kDuration)) {
    const double longest = in_ms(kMaxTraceLength) / 1000;
    const Result<double> seconds = csv.parse(kDuration, parse_decimal, longest);
    if (seconds) return 1us * std::llround(*seconds * 1e6);
    const bool end_decides = csv.has(kEnd) && (csv.text(kDuration).empty() || parse_time(csv, kEnd) == 0s);
    if (!end_decides) return std::unexpected(seconds.error());
  }
  const Duration end = HELIO_TRY(parse_time(csv, kEnd));
  if (end == 0s) return 0s;
  if (end < start)
    return csv.lines().error("the flow ends before it starts{}",
                             may_be_local_time(csv.text(kEnd))
                                 ? "; if the clocks went back then, export it again with TZ=UTC"
                                 : "");
  return end - start;
}

// nfdump prints 0.0.0.0 for an address that it lacks.
Result<IpAddress> parse_known_address(std::string_view text) {
  return text.empty() || text == "0.0.0.0" ? IpAddress{0} : parse_address(text);
}

Result<BothWays> parse_record(const CsvReader& csv) {
  HELIO_TRY(csv.check_width());
  BothWays both;
  FlowRecord& record = both.request;
  record.start = HELIO_TRY(parse_time(csv, kStart));
  record.duration = HELIO_TRY(parse_duration(csv, record.start));
  const Duration received =
      parse_time(csv, kReceived).value_or(0s);  // Seldom needed, so it may be unreadable.
  Column dated_by = kStart;
  if (record.start == 0s) {
    const Duration end = parse_time(csv, kEnd).value_or(0s);
    std::tie(record.start, dated_by) = end > 0s ? std::pair(end, kEnd) : std::pair(received, kReceived);
  } else if (received > 0s) {
    record.clue.lag = received - record.start - record.duration;
  }
  if (may_be_local_time(csv.text(dated_by))) record.clue.local_end = record.start + record.duration;
  const std::string_view protocol = csv.text(kProtocol);
  record.clue.may_be_echo = !protocol.empty() && protocol != "6" && !boost::iequals(protocol, "TCP");
  record.src = HELIO_TRY(csv.parse(kSrc, parse_known_address));
  record.dst = HELIO_TRY(csv.parse(kDst, parse_known_address));
  record.bytes = Bytes(HELIO_TRY(csv.parse(kBytes, parse_whole, kMaxRowBytes.value)));
  if (csv.has(kReplyBytes))
    both.reply_bytes = Bytes(HELIO_TRY(csv.parse(kReplyBytes, parse_whole, kMaxRowBytes.value)));
  if (both.reply_bytes != record.bytes) {
    record.clue.reply = ExporterClue::Reply::kOtherBytes;
  } else if (record.bytes > Bytes(0)) {
    record.clue.reply = ExporterClue::Reply::kSameBytes;
  }
  if (csv.has(kExporter)) record.exporter = HELIO_TRY(csv.parse(kExporter, parse_known_address));
  record.vantage = hash_of(csv, kDirection, kVersion);
  record.domain = hash_of(csv, kExporterId, kEngine, kDomain);
  record.crossing =
      Crossing::of(hash_of(csv, kPoint, kIn, kInVlan, kInVrf, kTos, kSrcTos), hash_of(csv, kOut, kOutVlan));
  return both;
}

Result<> add_both_ways(const CsvReader& csv, const BothWays& both, RecordBatch& batch) {
  const auto transport = [&](Column from, Column to) -> std::uint64_t {
    return csv.has(from) && csv.has(to) ? hash_of(csv, kProtocol, from, to) : 0;
  };
  FlowRecord record = both.request;
  record.transport = transport(kSrcPort, kDstPort);
  HELIO_TRY(batch.add(record, csv.lines()));
  if (both.reply_bytes == Bytes(0)) return {};
  std::swap(record.src, record.dst);
  record.transport = transport(kDstPort, kSrcPort);
  record.bytes = both.reply_bytes;
  record.is_reply = true;
  return batch.add(record, csv.lines());
}

// nfdump ends with "Summary", a header that starts with "flows", and a row of totals. Such lines may stand
// anywhere in files that were joined together.
bool is_trailer(const CsvReader& csv) {
  const std::string_view first = trim(csv.fields().front());
  const auto is_count = [](std::string_view field) {
    return parse_whole(trim(field), INT64_MAX).has_value();
  };
  const bool totals =
      std::ranges::find_if_not(csv.fields(), is_count) - csv.fields().begin() == kTotalsInSummary;
  return totals || first == "flows" || first.starts_with("Summary") || first.starts_with("No match");
}

Result<> parse_chunk(CsvReader csv, std::int64_t sampling_rate, RecordBatch& batch) {
  while (HELIO_TRY(csv.next_of_any_width())) {
    if (Result<BothWays> both = parse_record(csv)) {
      // nfdump has multiplied the bytes already. Other counts are of an exporter that does not sample so.
      if (both->request.bytes.value % sampling_rate == 0) both->request.multiplier = sampling_rate;
      HELIO_TRY(add_both_ways(csv, *both, batch));
    } else if (!is_trailer(csv)) {
      batch.add_malformed(both.error());
    }
  }
  return {};
}

Result<> read(ImportIntake& intake) {
  CsvReader csv = HELIO_TRY(CsvReader::open(intake.options().input, columns()));
  if (!csv.has(kDuration) && !csv.has(kEnd)) {
    return csv.lines().error("the header has no column td, duration, te or lastSeen");
  }
  const auto parse = [&](LineReader chunk, RecordBatch& batch) {
    return parse_chunk(csv.reader_of(std::move(chunk)), intake.options().sampling_rate.value_or(1), batch);
  };
  return read_flow_records(csv.lines(), parse, intake);
}

}  // namespace
}  // namespace nfdump

Result<> read_nfdump(ImportIntake& intake) { return nfdump::read(intake); }

}  // namespace heliostat
