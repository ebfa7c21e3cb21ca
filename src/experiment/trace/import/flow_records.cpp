#include "experiment/trace/import/flow_records.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "experiment/trace/import/time_zones.h"
#include "formats/text/chunks.h"

namespace heliostat {
namespace {

template <class T, std::size_t kCount>
std::uint64_t odd_hash(const std::array<T, kCount>& parts) {
  return XXH3_64bits(parts.data(), sizeof(parts)) | 1U;
}

std::optional<SkipCause> reason_to_skip(const FlowRecord& record, const PrefixMap::Place& from, TorId to) {
  if (record.src == 0 || record.dst == 0) return SkipCause::kNoAddress;
  if (from.tor == kNoTor) return SkipCause::kUnmappedSource;
  if (to == kNoTor) return SkipCause::kUnmappedDestination;
  if (from.tor == to) return SkipCause::kSameTor;
  if (record.start == 0s) return SkipCause::kNoTime;
  if (record.bytes == Bytes(0)) return SkipCause::kNoBytes;
  if (from.exporter != 0 && from.exporter != record.exporter) return SkipCause::kOtherExporter;
  return std::nullopt;
}

struct ByLine {
  bool operator()(const RecordBatch::Placed& a, const RecordBatch::Placed& b) const {
    return a.sighting.row.line < b.sighting.row.line;
  }
};

// Takes batches in file order.
class FlowCollector {
 public:
  explicit FlowCollector(ImportIntake& intake) : intake_(intake) {}

  Result<> add(const RecordBatch& batch) {
    for (const Result<RecordBatch::Placed>& record : batch.records()) {
      HELIO_TRY(record ? add(*record) : intake_.malformed(record.error()));
    }
    return {};
  }

  Result<> finish() {
    HELIO_TRY(doubtful_replies_.drain(
        [&](const RecordBatch::Placed& reply) { return take_reply_in_doubt(reply); }));
    DuplicateFilter filter(intake_);
    HELIO_TRY(sightings_.drain([&](const Sighting& sighting) { return filter.add(sighting); }));
    HELIO_TRY(filter.finish());
    ImportReport& report = intake_.report();
    std::ranges::move(exporters_.warnings(!intake_.options().replies), std::back_inserter(report.warnings));
    if (sampled_ && report.skipped[SkipCause::kDuplicate].records > 0) {
      report.warnings.emplace_back(
          "several exporters sampled the same traffic, so flows too small for all of them to catch may be "
          "overcounted; an exporter column in the map prevents that");
    }
    if (records_without_rate_ > 0 && !intake_.options().sampling_rate) {
      report.warnings.push_back(
          fmt::format("records with a sampling rate of 0 were taken as unsampled ({} of them); "
                      "if they were sampled, give --sampling-rate",
                      records_without_rate_));
    }
    return {};
  }

 private:
  Result<> add(const RecordBatch::Placed& record) {
    const TraceRow& row = record.sighting.row;
    HELIO_TRY(intake_.count(row));
    if (!record.is_reply) exporters_.add(record.exporter, record.clue, row.line);
    if (record.skip) {
      intake_.skip(*record.skip, row.bytes);
      return {};
    }
    if (intake_.options().counters == Counters::kTotals && !record.sighting.has_ports()) {
      return intake_.error_at(
          row, bad_input("--counters totals needs ports to tell connections apart, and this record has none")
                   .error());
    }
    if (record.clue.local_end && !intake_.options().utc) {
      HELIO_TRY(check_local_time(row.start, row));
      HELIO_TRY(check_local_time(*record.clue.local_end, row));
    }
    if (!HELIO_TRY(intake_.check_duration(row)) || !HELIO_TRY(intake_.check_rate(row))) return {};
    return record.is_reply && exporters_.may_mirror(record.exporter) ? doubtful_replies_.add(record)
                                                                     : take(record);
  }

  Result<> check_local_time(Duration time, const TraceRow& row) {
    const Result<std::optional<std::string>> zone = zones_.where_it_repeats(time);
    if (zone && !*zone) return {};
    const std::string cause =
        zone ? fmt::format("this local time comes twice where clocks go back that night, as in {}", **zone)
             : zone.error().message;
    return intake_.error_at(
        row,
        bad_input("{}; export it again with TZ=UTC, and give --utc, which also suits any zone whose clocks "
                  "did not change",
                  cause)
            .error());
  }

  Result<> take_reply_in_doubt(const RecordBatch::Placed& reply) {
    const std::optional<Repeats> replies = intake_.options().replies;
    if (!exporters_.mirrors(reply.exporter) || replies == Repeats::kKeep) return take(reply);
    if (!replies && exporters_.may_see_only_echoes(reply.exporter)) {
      return intake_.error_at(
          reply.sighting.row,
          bad_input(
              "this exporter's replies always equal its requests. Give --replies keep if they are echoes, "
              "or --replies skip if it copies its count")
              .error());
    }
    intake_.skip(SkipCause::kMirrored, reply.sighting.row.bytes);
    return {};
  }

  Result<> take(const RecordBatch::Placed& record) {
    sampled_ |= record.sampled;
    records_without_rate_ += record.lacks_rate ? 1 : 0;
    return record.may_be_duplicate ? sightings_.add(record.sighting) : intake_.keep(record.sighting.row);
  }

  ImportIntake& intake_;
  ExternalSorter<Sighting, ByFlowThenTime> sightings_;
  Exporters exporters_;
  ExternalSorter<RecordBatch::Placed, ByLine> doubtful_replies_{std::size_t{1} << 17};
  TimeZones zones_;
  bool sampled_ = false;
  std::uint64_t records_without_rate_ = 0;
};

}  // namespace

std::uint64_t hash_transport(std::uint64_t protocol, std::uint64_t src_port, std::uint64_t dst_port) {
  return odd_hash(std::array{protocol, src_port, dst_port});
}

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

Result<> RecordBatch::add(const FlowRecord& record, const LineReader& lines) {
  const PrefixMap::Place& from = map_->find(record.src);
  const TorId to = map_->find(record.dst).tor;
  const bool exporter_known = record.exporter != 0;
  if (from.exporter != 0 && !exporter_known) {
    return lines.error(
        "the map names an exporter for this source, but the record has none; nfdump prints it as %ra");
  }
  const std::uint64_t flow = odd_hash(std::array{record.src, record.dst, IpAddress{record.transport}});
  records_.emplace_back(Placed{
      .sighting = {.flow = record.transport != 0 ? flow : flow - 1,
                   .observer = exporter_known
                                   ? odd_hash(std::array{record.exporter, IpAddress{record.vantage}})
                                   : kUnknownObserver,
                   .row = {record.start, record.duration, record.bytes, lines.line_number(), from.tor, to},
                   .sampling_rate = record.multiplier},
      .exporter = odd_hash(std::array{record.exporter}),
      .clue = record.clue,
      .skip = reason_to_skip(record, from, to),
      .is_reply = record.is_reply,
      // Without an exporter, a duplicate shows only within one connection.
      .may_be_duplicate = exporter_known || record.transport != 0,
      .sampled = record.sampling_rate > 1 && from.exporter == 0,
      .lacks_rate = record.sampling_rate == 0});
  return {};
}

Result<> read_flow_records(LineReader& lines, const ChunkParser& parse, ImportIntake& intake) {
  const PrefixMap map = HELIO_TRY(PrefixMap::load(intake.options().map));
  intake.span_tors(map.tors());
  FlowCollector collector(intake);
  const auto parse_chunk = [&](LineReader chunk) -> ChunkDelivery {
    RecordBatch batch(map);
    Result<> parsed = parse(std::move(chunk), batch);
    return [&collector, batch = std::move(batch), parsed = std::move(parsed)]() -> Result<> {
      HELIO_TRY(collector.add(batch));
      return parsed;
    };
  };
  HELIO_TRY(read_chunks(lines, parse_chunk));
  return collector.finish();
}

}  // namespace heliostat
