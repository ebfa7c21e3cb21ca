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
  if (record.bytes == Bytes(0)) return SkipCause::kNoBytes;
  if (!from.exporters.empty() && !std::ranges::binary_search(from.exporters, record.exporter))
    return SkipCause::kOtherExporter;
  if (record.start == 0s) return SkipCause::kNoTime;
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
    HELIO_TRY(check_sampling());
    DuplicateFilter filter(intake_);
    HELIO_TRY(sightings_.drain([&](Sighting sighting) {
      if (sighting.names_exporter()) {
        const Observer& observer = observers_.at(sighting.observer);
        sighting.exact_start = observer.gives_fractions;
        sighting.unstated_rate = observer.unstated_rate.highest();
      }
      return filter.add(sighting);
    }));
    HELIO_TRY(filter.finish());
    ImportReport& report = intake_.report();
    std::ranges::move(exporters_.warnings(!intake_.options().replies), std::back_inserter(report.warnings));
    if (filter.skipped_samples()) {
      report.warnings.emplace_back(
          "several exporters sampled the same traffic, so flows too small for all of them to catch may be "
          "overcounted; an exporter column in the map prevents that, where they have different addresses");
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
  // What the records that may count say about one observer.
  struct Observer {
    bool gives_fractions = false;  // Of a second, in some start.
    UnstatedRate unstated_rate;
    std::int64_t sampling_rate = 1;                   // The highest.
    std::optional<std::uint64_t> first_without_rate;  // A line.
  };

  Result<> add(const RecordBatch::Placed& record) {
    const TraceRow& row = record.sighting.row;
    HELIO_TRY(intake_.count(row));
    if (!record.is_reply) exporters_.add(record.exporter, record.clue, row.line);
    if (row.bytes > Bytes(0) && record.skip != SkipCause::kNoAddress)
      exporters_.note_traffic(record.exporter);
    if (record.skip == SkipCause::kNoTime && !intake_.options().skip_malformed) {
      return intake_.error_at(
          row,
          bad_input("the record has no start, end or time of receipt (--skip-malformed skips such records)")
              .error());
    }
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

  // A collector prints a rate of 0 until the exporter has sent its own, which can take minutes.
  [[nodiscard]] Result<> check_sampling() const {
    if (intake_.options().sampling_rate) return {};
    const Observer* first = nullptr;
    for (const auto& [id, each] : observers_) {
      if (each.sampling_rate > 1 && each.first_without_rate &&
          (first == nullptr || each.first_without_rate < first->first_without_rate))
        first = &each;
    }
    if (first == nullptr) return {};
    return intake_.error_at({.line = first->first_without_rate.value_or(0)},
                            bad_input("this record has no sampling rate, but others of its exporter have {}. "
                                      "Give --sampling-rate, which is 1 if it was not sampled",
                                      first->sampling_rate)
                                .error());
  }

  Result<> take(const RecordBatch::Placed& record) {
    const Sighting& sighting = record.sighting;
    Observer& observer = observers_[sighting.observer];
    observer.gives_fractions |= sighting.row.start % 1s != 0s;
    observer.unstated_rate.add(sighting.row.bytes);
    observer.sampling_rate = std::max(observer.sampling_rate, sighting.sampling_rate);
    if (record.lacks_rate && !observer.first_without_rate) observer.first_without_rate = sighting.row.line;
    records_without_rate_ += record.lacks_rate ? 1 : 0;
    return record.may_be_duplicate ? sightings_.add(sighting) : intake_.keep(sighting.row);
  }

  ImportIntake& intake_;
  ExternalSorter<Sighting, ByFlowThenTime> sightings_;
  Exporters exporters_;
  ExternalSorter<RecordBatch::Placed, ByLine> doubtful_replies_{std::size_t{1} << 17};
  TimeZones zones_;
  boost::unordered_flat_map<std::uint64_t, Observer> observers_;
  std::uint64_t records_without_rate_ = 0;
};

}  // namespace

std::uint64_t hash_parts(std::initializer_list<std::uint64_t> parts) {
  return XXH3_64bits(parts.begin(), parts.size() * sizeof(std::uint64_t)) | 1U;
}

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

Result<> RecordBatch::add(const FlowRecord& record, const LineReader& lines) {
  const PrefixMap::Place& from = map_->find(record.src);
  const TorId to = map_->find(record.dst).tor;
  const bool exporter_known = record.exporter != 0;
  const std::uint64_t chassis = odd_hash(std::array{record.exporter, IpAddress{record.vantage}});
  if (!from.exporters.empty() && !exporter_known) {
    return lines.error(
        "the map names an exporter for this source, but the record has none; nfdump prints it as %ra");
  }
  const std::uint64_t flow = odd_hash(std::array{record.src, record.dst, IpAddress{record.transport}});
  records_.emplace_back(Placed{
      .sighting = {.flow = record.transport != 0 ? flow : flow - 1,
                   .observer = exporter_known ? hash_parts({chassis, record.domain}) : kUnknownObserver,
                   .row = {record.start, record.duration, record.bytes, lines.line_number(), from.tor, to},
                   .sampling_rate = record.multiplier,
                   .crossing = record.crossing,
                   .chassis = static_cast<std::uint32_t>(chassis >> 32U)},
      .exporter = odd_hash(std::array{record.exporter}),
      .clue = record.clue,
      .skip = reason_to_skip(record, from, to),
      .is_reply = record.is_reply,
      // Without an exporter, a duplicate shows only within one connection.
      .may_be_duplicate = exporter_known || record.transport != 0,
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
