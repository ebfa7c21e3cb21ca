#include <cmath>
#include <nlohmann/json.hpp>

#include "base/id_limits.h"
#include "cli/command.h"
#include "experiment/trace/import/import.h"
#include "experiment/trace/import/timeline.h"
#include "formats/jobs/collective.h"
#include "formats/text/output_file.h"

namespace heliostat {
namespace {

using Json = nlohmann::ordered_json;

Json to_json(const RecordCount& tally) { return {{"records", tally.records}, {"bytes", tally.bytes.value}}; }

std::string as_json(const ImportReport& report) {
  Json skipped;
  for (const SkipCause cause : all_values<SkipCause>())
    skipped[std::string(name_of(cause))] = to_json(report.skipped[cause]);
  const Json all = {{"read", to_json(report.read)},
                    {"kept", to_json(report.kept)},
                    {"skipped", skipped},
                    {"trace",
                     {{"rows", report.written.rows},
                      {"bytes", report.written.bytes.value},
                      {"tors", report.written.tors},
                      {"length_us", whole_us(report.written.length)}}},
                    {"warnings", report.warnings}};
  return all.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string as_text(const ImportReport& report) {
  std::string text = fmt::format("{:<30}{:>12}{:>22}\n", "", "records", "bytes");
  const auto add_row = [&](std::string_view label, const RecordCount& tally) {
    text += fmt::format("{:<30}{:>12}{:>22}\n", label, tally.records, tally.bytes.value);
  };
  add_row("read", report.read);
  for (const SkipCause cause : all_values<SkipCause>()) {
    const RecordCount& tally = report.skipped[cause];
    if (tally.records > 0 || tally.bytes > Bytes(0))
      add_row(fmt::format("skipped: {}", name_of(cause)), tally);
  }
  add_row("kept", report.kept);
  add_row("written", {report.written.rows, report.written.bytes});
  return text + fmt::format("The trace lasts {} s and spans {} ToRs.\n",
                            static_cast<double>(whole_us(report.written.length)) / 1e6, report.written.tors);
}

class TraceImport final : public Command {
 public:
  Usage usage() override {
    const auto formats = enum_names(ImportFormat{});
    const auto counters = enum_names(Counters{});
    const auto falls = enum_names(Falls{});
    const auto repeats = enum_names(Repeats{});
    const auto units = enum_names(StartUnit{});
    const std::pair<double, double> any_second{0, kMaxTraceLength / 1s};
    Usage usage{
        .words = "trace import",
        .summary = "Turn flow records, a simulator's traffic file or a training job into a trace",
        .options =
            {{"FILE", &input_, "The recording; may be gzip or zstd", true},
             {"--format", &format_, "What wrote it", true, {formats.begin(), formats.end()}},
             {"--out", &out_, "Trace to write; - is standard output", true},
             {"--map", &map_, "CSV of prefix,tor; needed for nfdump and goflow2"},
             {"--hosts-per-tor",
              &hosts_per_tor_,
              "Host h is on ToR h / N",
              false,
              {},
              {{1, ServerEnds::kMostPerTor}}},
             {"--sampling-rate",
              &sampling_rate_,
              "For goflow2 records whose rate is 0, or nfdump's counters that wrap",
              false,
              {},
              {{1, 1e9}}},
             {"--counters",
              &counters_,
              "What a record counts that covers earlier ones of its connection",
              false,
              {counters.begin(), counters.end()}},
             {"--falls", &falls_, "Why a running total falls", false, {falls.begin(), falls.end()}},
             {"--repeats",
              &repeats_,
              "What to do with a record that may be a copy of another",
              false,
              {repeats.begin(), repeats.end()}},
             {"--replies",
              &replies_,
              "What to do with replies that always equal their requests",
              false,
              {repeats.begin(), repeats.end()}},
             {"--fullest-view", &fullest_view_,
              "Where unnamed exporters differ a little, count the one that seems to have seen most"},
             {"--utc", &utc_, "nfdump ran with TZ=UTC, so no hour comes twice"},
             {"--endless-bytes",
              &endless_bytes_,
              "Length of each connection of size 0, which never ends in htsim",
              false,
              {},
              {{1, kMaxRowBytes.value}}},
             {"--start-unit",
              &start_unit_,
              "Of connections' starts; ps by default",
              false,
              {units.begin(), units.end()}},
             {"--ignore-attribute", &matrix_.ignored_attributes,
              "An attribute of connections that changes no size or start; may be repeated"},
             {"--from", &from_, "Cut: the first second to keep", false, {}, any_second},
             {"--to", &to_, "Cut: the second at which to stop", false, {}, any_second},
             {"--speed", &speed_, "Send the same bytes this many times as fast", false, {}, {{1e-6, 1e9}}},
             {"--scale", &scale_, "Multiply the bytes", false, {}, {{1e-9, 1e9}}},
             {"--tile", &tiles_, "Copies, side by side on ToRs of their own", false, {}, {{1, kMaxTors / 2}}},
             {"--skip-malformed", &skip_malformed_, "Count malformed records instead of stopping"},
             {"--max-gap",
              &max_gap_,
              "Longest true silence or record, in seconds; a day by default",
              false,
              {},
              {{Timeline::kResolution / 1s, kMaxTraceLength / 1s}}},
             {"--json", &json_, "Print the counts as JSON"}},
        .examples = {"heliostat trace import flows.csv.gz --format nfdump --map racks.csv --out trace.csv",
                     "heliostat trace import flows.htsim --format htsim --hosts-per-tor 6 --out trace.csv",
                     "heliostat trace import trace.csv --format trace --to 0.5 --tile 4 --out big.csv"}};
    std::ranges::move(training_options(), std::back_inserter(usage.options));
    return usage;
  }

  Result<> run() override {
    const auto as_time = [](double seconds) -> Duration { return 1us * std::llround(seconds * 1e6); };
    ImportOptions options{.input = input_,
                          .format = HELIO_TRY(parse_enum<ImportFormat>(format_)),
                          .map = map_,
                          .hosts_per_tor = static_cast<std::size_t>(hosts_per_tor_),
                          .sampling_rate = sampling_rate_,
                          .utc = utc_,
                          .fullest_view = fullest_view_,
                          .skip_malformed = skip_malformed_,
                          .matrix = matrix_,
                          .training = training_,
                          .reshaping = {.from = as_time(from_),
                                        .speed = speed_,
                                        .scale = scale_,
                                        .tiles = static_cast<std::size_t>(tiles_)}};
    options.training.placement = placement_;
    options.training.comm_groups = comm_groups_;
    options.training.iterations = static_cast<std::size_t>(iterations_);
    if (local_gbps_) options.training.local_speed = gbps(*local_gbps_);
    if (!counters_.empty()) options.counters = HELIO_TRY(parse_enum<Counters>(counters_));
    if (!falls_.empty()) options.falls = HELIO_TRY(parse_enum<Falls>(falls_));
    if (!repeats_.empty()) options.repeats = HELIO_TRY(parse_enum<Repeats>(repeats_));
    if (!replies_.empty()) options.replies = HELIO_TRY(parse_enum<Repeats>(replies_));
    if (!start_unit_.empty()) options.matrix.start_unit = HELIO_TRY(parse_enum<StartUnit>(start_unit_));
    if (endless_bytes_) options.matrix.endless_bytes = Bytes(*endless_bytes_);
    if (max_gap_) options.max_gap = as_time(*max_gap_);
    if (to_) options.reshaping.to = as_time(*to_);
    const ImportReport report = HELIO_TRY(import_trace(options, out_));
    fmt::print(is_standard_output(out_) ? stderr : stdout, "{}", json_ ? as_json(report) : as_text(report));
    std::fflush(stdout);
    for (const std::string& warning : report.warnings) fmt::print(stderr, "warning: {}\n", warning);
    return {};
  }

 private:
  std::vector<Option> training_options() {
    return {
        {"--ranks-per-tor",
         &training_.ranks_per_tor,
         "For aicb and chakra: rank r is on ToR r / N",
         false,
         {},
         {{1, kMaxRanks}}},
        {"--placement", &placement_, "CSV of rank,tor, in place of --ranks-per-tor"},
        {"--ranks",
         &training_.ranks,
         "The job's number of ranks, if its file does not say",
         false,
         {},
         {{1, kMaxRanks}}},
        {"--expert-ranks",
         &training_.expert_ranks,
         "The ranks in each group of experts, if an aicb CSV does not say",
         false,
         {},
         {{1, kMaxRanks}}},
        {"--comm-groups", &comm_groups_,
         "JSON that gives the ranks of each of a chakra trace's process groups"},
        {"--local-gbps",
         &local_gbps_,
         "A rank's speed within its rack; without it, such traffic takes no time",
         false,
         {},
         {{1, 100'000}}},
        {"--iterations", &iterations_, "Of an aicb workload, one after another", false, {}, {{1, 10'000}}},
        {"--announce", &training_.announce,
         "The job sends a notice of each transfer as soon as it knows its start"}};
  }

  std::string input_;
  std::string format_;
  std::string out_;
  std::string map_;
  std::int64_t hosts_per_tor_ = 1;
  std::optional<std::int64_t> sampling_rate_;
  std::string counters_;
  std::string falls_;
  std::string repeats_;
  std::string replies_;
  bool utc_ = false;
  bool fullest_view_ = false;
  std::optional<std::int64_t> endless_bytes_;
  std::string start_unit_;
  MatrixOptions matrix_;
  TrainingOptions training_;
  std::string placement_;
  std::string comm_groups_;
  std::optional<std::int64_t> local_gbps_;
  std::int64_t iterations_ = 1;
  double from_ = 0;
  std::optional<double> to_;
  double speed_ = 1;
  double scale_ = 1;
  std::int64_t tiles_ = 1;
  bool skip_malformed_ = false;
  std::optional<double> max_gap_;
  bool json_ = false;
};

const RegisterCommand<TraceImport> kRegisteredTraceImport;

}  // namespace
}  // namespace heliostat
