#include "experiment/trace/import/import.h"

#include "base/id_limits.h"
#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/reshaper.h"
#include "formats/jobs/job_rows.h"

namespace heliostat {
namespace {

Result<> check_training_options(const ImportOptions& options) {
  const TrainingOptions& job = options.training;
  const bool is_aicb = options.format == ImportFormat::kAicb;
  const bool is_chakra = options.format == ImportFormat::kChakra;
  const bool has_ranks = is_aicb || is_chakra;
  if (has_ranks && job.ranks_per_tor.has_value() != job.placement.empty())
    return bad_input(
        "--format {} needs either --ranks-per-tor N, or --placement FILE: a CSV with the header rank,tor",
        name_of(options.format));
  for (const auto& [given, applies, name] :
       {std::tuple(job.ranks_per_tor.has_value(), has_ranks, "ranks-per-tor"),
        {!job.placement.empty(), has_ranks, "placement"},
        {job.ranks.has_value(), has_ranks, "ranks"},
        {job.local_speed.has_value(), has_ranks, "local-gbps"},
        {job.announce, has_ranks, "announce"},
        {job.iterations != 1, is_aicb, "iterations"},
        {job.expert_ranks.has_value(), is_aicb, "expert-ranks"},
        {!job.comm_groups.empty(), is_chakra, "comm-groups"},
        {options.hosts_per_tor != 1, !has_ranks, "hosts-per-tor"},
        {options.max_gap.has_value(), !has_ranks, "max-gap"},
        {options.skip_malformed, !is_chakra, "skip-malformed"}}) {
    if (given && !applies) return bad_input("--{} does not apply to {} files", name, name_of(options.format));
  }
  return {};
}

// An option that would be ignored is an error, as its user expects an effect.
Result<> check_options(const ImportOptions& options) {
  const std::string_view format = name_of(options.format);
  const bool has_addresses = holds_flow_records(options.format);
  if (has_addresses && options.map.empty()) {
    return bad_input(
        "--format {} needs --map FILE: a CSV with the header prefix,tor and rows like 10.0.7.0/24,7", format);
  }
  if (!has_addresses && !options.map.empty())
    return bad_input("--map does not apply: {} files hold no addresses", format);
  if ((has_addresses || options.format == ImportFormat::kTrace) && options.hosts_per_tor != 1) {
    return bad_input("--hosts-per-tor does not apply: {} files do not number hosts", format);
  }
  const bool sizes_wraps = options.format == ImportFormat::kNfdump && options.falls == Falls::kWrap;
  if (options.sampling_rate && options.format != ImportFormat::kGoflow2 && !sizes_wraps) {
    return bad_input(
        "--sampling-rate is for goflow2 only, or for --falls wrap: the bytes in {} files are scaled already",
        format);
  }
  for (const auto& [given, name] : {std::pair(options.counters.has_value(), "counters"),
                                    {options.falls.has_value(), "falls"},
                                    {options.repeats.has_value(), "repeats"},
                                    {options.fullest_view, "fullest-view"},
                                    {options.replies.has_value(), "replies"}}) {
    if (given && !has_addresses)
      return bad_input("--{} does not apply: {} files hold no flow records", name, format);
  }
  const MatrixOptions& matrix = options.matrix;
  for (const auto& [given, name] : {std::pair(matrix.endless_bytes.has_value(), "endless-bytes"),
                                    {matrix.start_unit.has_value(), "start-unit"},
                                    {!matrix.ignored_attributes.empty(), "ignore-attribute"}}) {
    if (given && options.format != ImportFormat::kConnections)
      return bad_input("--{} is for --format connections only", name);
  }
  if (options.utc && options.format != ImportFormat::kNfdump) return bad_input("--utc is for nfdump only");
  if (options.skip_malformed && options.format == ImportFormat::kTrace) {
    return bad_input("--skip-malformed does not apply to trace files");
  }
  if (options.max_gap && options.format == ImportFormat::kTrace) {
    return bad_input("--max-gap does not apply to trace files, which may hold any gap");
  }
  const Reshaping& reshaping = options.reshaping;
  if (reshaping.to && *reshaping.to <= reshaping.from) return bad_input("--to must be later than --from");
  return check_training_options(options);
}

Result<> read_trace(ImportIntake& intake) {
  // The sink's own errors name the line already, so they must not pass through the reader.
  Result<> taken;
  JobRows linked(intake.options().input.string(), kMaxTors);
  bool any_linked = false;
  const Result<> read =
      read_trace_file(intake.options().input, kMaxTors, [&](TraceRow row, const JobCells& cells) -> Result<> {
        row.job = HELIO_TRY(intake.jobs().number_of(cells.job));
        if (!cells.only_name_job()) {
          any_linked = true;
          return linked.add(row, cells);
        }
        taken = intake.count(row);
        return taken ? intake.keep(row) : taken;
      });
  HELIO_TRY(taken ? read : taken);
  return any_linked ? intake.keep(HELIO_TRY(linked.finish())) : Result<>();
}

Result<> write_rows(ImportIntake& intake, TraceWriter& writer) {
  const bool flow_records = holds_flow_records(intake.options().format);
  std::optional<Reshaper> reshaper;
  return intake.drain_in_time_order([&](TraceRow row) {
    if (!reshaper) reshaper.emplace(intake, flow_records ? row.start : 0s, writer);
    // These bytes were on the wire then. With no duration they would instead wait at their servers.
    if (flow_records && row.duration == 0s) row.duration = intake.grain().instant();
    return reshaper->add(row);
  });
}

std::unexpected<Error> nothing_to_write(const ImportOptions& options, const ImportReport& report) {
  std::string causes;
  for (const SkipCause cause : all_values<SkipCause>()) {
    if (const auto records = report.skipped[cause].records)
      causes += fmt::format(", {} {}", records, name_of(cause));
  }
  return bad_input("{}: no traffic is left to import; records: {} read{}", options.input.string(),
                   report.read.records, causes);
}

}  // namespace

Result<ImportReport> import_trace(const ImportOptions& options, const std::filesystem::path& output) {
  HELIO_TRY(check_options(options));
  HELIO_TRY(refuse_to_replace(options.input, output));
  HELIO_TRY(refuse_to_replace(options.map, output));
  TraceWriter writer = HELIO_TRY(TraceWriter::create(output));

  constexpr EnumArray<ImportFormat, Result<> (*)(ImportIntake&)> kReaders{
      {read_coflow, read_htsim, read_connections, read_nfdump, read_goflow2, read_trace, read_aicb,
       read_chakra}};
  ImportIntake intake(options);
  HELIO_TRY(kReaders[options.format](intake));
  HELIO_TRY(intake.check_times());
  if (intake.tors() * options.reshaping.tiles > kMaxTors) {
    return bad_input("{} tiles of {} ToRs would pass the limit of {} ToRs", options.reshaping.tiles,
                     intake.tors(), kMaxTors);
  }
  if (intake.names_servers()) writer.name_servers();
  if (!intake.jobs().all().empty()) writer.name_jobs();
  const std::optional<JobGraph>& graph = intake.graph();
  if (graph) writer.name_waits();
  HELIO_TRY(write_rows(intake, writer));

  ImportReport& report = intake.report();
  report.written = graph ? HELIO_TRY(Reshaper(intake, 0s, writer).add(*graph)) : writer.totals();
  report.written.tors = intake.tors() * options.reshaping.tiles;
  if (report.written.rows == 0) return nothing_to_write(options, report);
  if (holds_flow_records(options.format)) {
    std::ranges::move(intake.grain().warnings(), std::back_inserter(report.warnings));
  }
  HELIO_TRY(writer.commit());
  return report;
}

}  // namespace heliostat
