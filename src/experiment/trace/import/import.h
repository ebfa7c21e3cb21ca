// Turns other tools' recordings into traces.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/enum_names.h"
#include "formats/trace_row.h"

namespace heliostat {

enum class ImportFormat : std::uint8_t {
  kCoflow,
  kHtsim,
  kConnections,
  kNfdump,
  kGoflow2,
  kTrace,
  kAicb,
  kChakra
};
constexpr auto enum_names(ImportFormat) {
  return std::to_array<std::string_view>(
      {"coflow", "htsim", "connections", "nfdump", "goflow2", "trace", "aicb", "chakra"});
}

// From routers and switches, with addresses and the time of day.
constexpr bool holds_flow_records(ImportFormat format) {
  return format == ImportFormat::kNfdump || format == ImportFormat::kGoflow2;
}

// Applied in this order.
struct Reshaping {
  Duration from{};  // Flow records count from the first one kept, the other formats from their own zero.
  std::optional<Duration> to;
  double speed = 1;       // Divides times. Bytes stay, so rates grow.
  double scale = 1;       // Multiplies bytes.
  std::size_t tiles = 1;  // Copies of the recording, side by side on ToRs of their own.
};

// What a record counts, if its time covers that of earlier records of its connection.
enum class Counters : std::uint8_t { kTotals, kIncrements };
constexpr auto enum_names(Counters) { return std::to_array<std::string_view>({"totals", "increments"}); }

// Why a running total falls.
enum class Falls : std::uint8_t { kWrap, kRestart };
constexpr auto enum_names(Falls) { return std::to_array<std::string_view>({"wrap", "restart"}); }

// What to do with a count that may be only a copy of another.
enum class Repeats : std::uint8_t { kSkip, kKeep };
constexpr auto enum_names(Repeats) { return std::to_array<std::string_view>({"skip", "keep"}); }

enum class StartUnit : std::uint8_t { kPicoseconds, kNanoseconds, kMicroseconds };
constexpr auto enum_names(StartUnit) { return std::to_array<std::string_view>({"ps", "ns", "us"}); }

// What a connection matrix leaves open. An import that needs one of these stops and names it.
struct MatrixOptions {
  std::optional<Bytes> endless_bytes;  // The length of a flow that never ends.
  std::optional<StartUnit> start_unit;
  std::vector<std::string> ignored_attributes;
};

// Of the formats that describe a training job's ranks.
struct TrainingOptions {
  std::optional<std::int64_t> ranks_per_tor;
  std::filesystem::path placement;           // In place of that.
  std::optional<std::int64_t> ranks;         // For a file that does not say.
  std::optional<std::int64_t> expert_ranks;  // Likewise, those in each group of experts.
  std::filesystem::path comm_groups;
  std::optional<Rate> local_speed;  // Of each rank, within its rack. Without it, such traffic takes no time.
  std::size_t iterations = 1;
  // Notices hide the dark time from transfers that follow a long computation. They are off because today's
  // training frameworks send none; turn them on to see what doing so would gain. See journal/jobs.md.
  bool announce = false;
};

struct ImportOptions {
  std::filesystem::path input;
  ImportFormat format = ImportFormat::kTrace;
  std::filesystem::path map;  // From prefixes to ToRs, for the formats that hold addresses.
  std::size_t hosts_per_tor = 1;
  std::optional<std::int64_t> sampling_rate;  // For goflow2 records that give none.
  std::optional<Counters> counters;           // Unless given, found out for each exporter.
  std::optional<Falls> falls;
  std::optional<Repeats> repeats;  // Of records that may be copies, or may be traffic of their own.
  std::optional<Repeats> replies;  // That always equal their requests.
  bool utc = false;                // Times with no zone are known not to be local ones.
  bool fullest_view = false;       // Unnamed exporters may disagree a little.
  bool skip_malformed = false;
  // A record that lasts longer, or lies further from the recording, has a wrong time. A day unless given.
  std::optional<Duration> max_gap;
  MatrixOptions matrix;
  TrainingOptions training;
  Reshaping reshaping;
};

enum class SkipCause : std::uint8_t {
  kSameTor,
  kUnmappedSource,
  kUnmappedDestination,
  kDuplicate,      // Another record of the same traffic was kept.
  kOtherExporter,  // The map names only other exporters for the source.
  kNoBytes,
  kNoAddress,
  kNoTime,
  kOutsideCut,
  kMalformed,
  kMirrored,  // A reply whose bytes are only the exporter's copy of the request's.
};
constexpr auto enum_names(SkipCause) {
  return std::to_array<std::string_view>({"same_tor", "unmapped_source", "unmapped_destination", "duplicate",
                                          "other_exporter", "no_bytes", "no_address", "no_time",
                                          "outside_cut", "malformed", "mirrored"});
}

struct RecordCount {
  std::uint64_t records = 0;
  Bytes bytes;

  void add(Bytes record_bytes) {
    ++records;
    bytes += record_bytes;
  }
};

// A record is one flow in one direction. Bytes here are after sampling rates and before reshaping, and
// `read` is `kept` plus all of `skipped`, though each is counted on its own.
struct ImportReport {
  RecordCount read;
  RecordCount kept;
  EnumArray<SkipCause, RecordCount> skipped;
  TraceTotals written;
  std::vector<std::string> warnings;
};

// Writes the trace in time order. On an error, or if no record is left, `output` stays as it was.
Result<ImportReport> import_trace(const ImportOptions& options, const std::filesystem::path& output);

}  // namespace heliostat
