#include "experiment/trace/import/intake.h"

namespace heliostat {

Result<> ImportIntake::count(const TraceRow& row) {
  HELIO_TRY(count_bytes(row, row.bytes));
  ++report_.read.records;
  return {};
}

Result<> ImportIntake::count_bytes(const TraceRow& row, Bytes bytes) {
  if (report_.read.bytes + bytes > kMaxTraceBytes) {
    return error_at(
        row, bad_input("the recording holds more than {} bytes, which is the limit", kMaxTraceBytes.value)
                 .error());
  }
  report_.read.bytes += bytes;
  return {};
}

std::unexpected<Error> ImportIntake::error_at(const TraceRow& row, const Error& error) const {
  if (error.kind != Error::Kind::kBadInput) return std::unexpected(error);
  if (row.line == 0) return bad_input("{}: {}", options_.input.string(), error.message);
  return bad_input("{}:{}: {}", options_.input.string(), row.line, error.message);
}

Result<> ImportIntake::keep(const TraceRow& row) {
  span_tors(tors_named_by(row));
  names_servers_ |= row.servers.named();
  if (row.src == row.dst || row.bytes == Bytes(0)) {
    skip(row.src == row.dst ? SkipCause::kSameTor : SkipCause::kNoBytes, row.bytes);
    if (row.job == kNoJob || options_.format != ImportFormat::kTrace) return {};
  }
  timeline_.add(row);
  return rows_.add(row);
}

// A row that stays within its ToR counts as skipped, though it is written, for others to wait for.
Result<> ImportIntake::keep(JobGraph graph) {
  if (options_.reshaping.from > 0s || options_.reshaping.to)
    return bad_input(
        "--from and --to cannot cut {}: its rows wait for each other, so their times are not known",
        options_.input.string());
  for (const JobStep& step : graph.steps()) {
    TraceTotals own;
    if (const Result<> counted = graph.count(step, 0s, own); !counted)
      return error_at(step.row, counted.error());
    HELIO_TRY(count_bytes(step.row, own.bytes + own.local_bytes));
    span_tors(own.tors);
    names_servers_ |= step.row.servers.named();
    report_.kept.bytes += own.bytes;
    report_.skipped[SkipCause::kSameTor].bytes += own.local_bytes;
    if (step.row.bytes == Bytes()) continue;
    ++report_.read.records;
    ++(own.rows > 0 ? report_.kept : report_.skipped[SkipCause::kSameTor]).records;
  }
  graph_ = std::move(graph);
  return {};
}

Result<> ImportIntake::malformed(const Error& error) {
  if (!options_.skip_malformed)
    return bad_input("{} (--skip-malformed counts such records and carries on)", error.message);
  if (report_.skipped[SkipCause::kMalformed].records == 0) {
    report_.warnings.push_back("the first malformed record: " + error.message);
  }
  skip(SkipCause::kMalformed, Bytes(0));
  report_.read.add(Bytes(0));
  return {};
}

Duration ImportIntake::max_gap() const {
  return options_.format == ImportFormat::kTrace ? Duration::max() : options_.max_gap.value_or(24h);
}

Result<> ImportIntake::wrong_time(const TraceRow& row, const std::string& cause, bool warn) {
  const std::string message = error_at(row, bad_input("{}", cause).error()).error().message;
  if (!options_.skip_malformed) {
    return bad_input("{} (--skip-malformed skips such records; if the time is right, raise --max-gap)",
                     message);
  }
  if (warn) report_.warnings.push_back("skipped as malformed: " + message);
  return {};
}

Result<bool> ImportIntake::check_duration(const TraceRow& row) {
  if (row.duration <= max_gap()) return true;
  HELIO_TRY(wrong_time(
      row, fmt::format("the record lasts {}, so its start or end is wrong", rough_length(row.duration)),
      !std::exchange(warned_of_duration_, true)));
  skip(SkipCause::kMalformed, row.bytes);
  return false;
}

Result<bool> ImportIntake::check_rate(const TraceRow& row) {
  constexpr double kMostTerabitsPerSecond = 100;  // What the largest switch chips forward.
  const double terabits = static_cast<double>(row.bytes.value) * 8e-12;
  const double seconds = in_ms(row.duration) / 1000;
  if (terabits <= kMostTerabitsPerSecond * std::max(seconds, 1.0)) return true;  // Times may be rounded.
  const Error error =
      error_at(row, bad_input("the record has {} bytes in {} s, which no rack can send: it is over {} Tb/s",
                              row.bytes.value, seconds, kMostTerabitsPerSecond)
                        .error())
          .error();
  if (!options_.skip_malformed) return bad_input("{} (--skip-malformed skips such records)", error.message);
  if (!std::exchange(warned_of_rate_, true))
    report_.warnings.push_back("skipped as malformed: " + error.message);
  skip(SkipCause::kMalformed, row.bytes);
  return false;
}

Result<> ImportIntake::check_times() {
  std::vector<Stretch> strays = timeline_.stretches(max_gap());
  if (strays.empty()) return {};
  recording_ = main_stretch(strays);
  std::erase_if(strays, [&](const Stretch& stretch) { return recording_.holds(stretch.first); });
  if (holds_flow_records(options_.format)) warn_of_silence();
  if (strays.empty()) return {};

  std::uint64_t records = 0;
  for (const Stretch& stray : strays) records += stray.records;
  const TraceRow row = std::ranges::min(strays, {}, [](const Stretch& stray) {
                         return stray.first_in_file.line;
                       }).first_in_file;
  const bool early = row.start < recording_.first.start;
  return wrong_time(
      row,
      fmt::format(
          "the record starts {} {} the rest of the recording, so its time is wrong; such records: {} of {}",
          rough_length(early ? recording_.first.start - row.start : row.start - recording_.end),
          early ? "before" : "after", records, records + recording_.records),
      true);
}

// Too short to prove a time wrong: the collector may have been down.
void ImportIntake::warn_of_silence() {
  const std::vector<Stretch> parts = timeline_.stretches(Timeline::kResolution);
  for (std::size_t next = 1; next < parts.size(); ++next) {
    if (!recording_.holds(parts[next - 1].first) || !recording_.holds(parts[next].first)) continue;
    report_.warnings.push_back(
        fmt::format("there is no traffic in the {} before the record of line {}; if there should be, check "
                    "the exporters' "
                    "clocks and time zones",
                    rough_length(parts[next].first.start - parts[next - 1].end), parts[next].first.line));
    return;
  }
}

}  // namespace heliostat
