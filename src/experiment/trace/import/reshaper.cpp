#include "experiment/trace/import/reshaper.h"

#include <cmath>

namespace heliostat {

Reshaper::Reshaper(ImportIntake& intake, Duration origin, TraceWriter& writer)
    : intake_(intake),
      reshaping_(intake.options().reshaping),
      origin_(origin),
      writer_(writer),
      scaler_(reshaping_.scale) {}

Result<> Reshaper::add(const TraceRow& row) {
  if (row.src == row.dst || row.bytes == Bytes()) return add_computing(row);
  ImportReport& report = intake_.report();
  const TraceRow inside = cut(row);
  if (inside.bytes == Bytes(0)) {
    intake_.skip(SkipCause::kOutsideCut, row.bytes);
    return {};
  }
  report.skipped[SkipCause::kOutsideCut].bytes += row.bytes - inside.bytes;
  report.kept.add(inside.bytes);
  const Result<> written = write(inside);
  return written ? written : intake_.error_at(row, written.error());
}

Result<> Reshaper::add_computing(const TraceRow& row) {
  TraceRow inside = cut(row);
  const bool is_inside = row.duration > 0s ? inside.duration > 0s : holds(row.start - origin_);
  inside.bytes = Bytes();
  inside.dst = inside.src;
  const Result<> written = is_inside ? write(inside) : Result<>();
  return written ? written : intake_.error_at(row, written.error());
}

TraceRow Reshaper::cut(TraceRow row) const {
  const Duration start = row.start - origin_;
  const Duration to = reshaping_.to.value_or(Duration::max());
  const Duration first = std::max(start, reshaping_.from);
  const Duration last = std::min(start + row.duration, to);
  if (row.duration == 0s) {
    if (!holds(start)) row.bytes = Bytes(0);
  } else {
    // Differences of running totals, so that adjacent cuts add up to the whole.
    const auto sent_by = [&](Duration time) {
      return Bytes(mul_div(row.bytes.value, (time - start).count(), row.duration.count()));
    };
    row.bytes = first < last ? sent_by(last) - sent_by(first) : Bytes(0);
    row.duration = last - first;
  }
  row.start = first - reshaping_.from;
  return row;
}

Result<Duration> Reshaper::sped_up(Duration time) const {
  const double nanos = static_cast<double>(time.count()) / reshaping_.speed;
  if (nanos > static_cast<double>(kMaxTraceLength.count())) {
    return bad_input("this record would lie more than {} days into the trace; cut it with --from and --to",
                     kMaxTraceLength / 24h);
  }
  return std::chrono::floor<std::chrono::microseconds>(Duration(std::llround(nanos)));
}

Result<> Reshaper::resize(TraceRow& row) {
  const Duration end = HELIO_TRY(sped_up(row.start + row.duration));
  row.start = HELIO_TRY(sped_up(row.start));
  if (row.duration > 0s) row.duration = std::max<Duration>(end - row.start, 1us);
  const std::optional<Bytes> bytes = scaler_.scaled(row.bytes);
  if (!bytes) return bad_input("--scale would give this record more than {} bytes", kMaxRowBytes.value);
  row.bytes = *bytes;
  return {};
}

Result<> Reshaper::write(TraceRow row) {
  HELIO_TRY(resize(row));
  return row.dst == kAllTors && reshaping_.tiles > 1 ? write_for_each_pair(row) : write_in_each_tile(row);
}

// In the tiled trace, `*` would mean the ToRs of every copy.
Result<> Reshaper::write_for_each_pair(const TraceRow& row) {
  constexpr std::size_t kMostRows = std::size_t{1} << 26;
  const auto others = static_cast<std::int64_t>(intake_.tors()) - 1;
  if (others == 0) return bad_input("the trace names no other ToR, so --tile cannot tell which ToRs * means");
  rows_for_pairs_ += (intake_.tors() - 1) * reshaping_.tiles;
  if (rows_for_pairs_ > kMostRows) {
    return bad_input(
        "--tile writes a row to * as one for each pair, and those would pass {} rows; cut the trace with "
        "--to",
        kMostRows);
  }
  for (std::int64_t i = 0; i < others; ++i) {
    TraceRow part = row;
    part.dst = TorId(i < row.src.value ? i : i + 1);
    part.bytes = Bytes(mul_div(row.bytes.value, i + 1, others) - mul_div(row.bytes.value, i, others));
    if (part.bytes > Bytes(0)) HELIO_TRY(write_in_each_tile(part));
  }
  return {};
}

Result<> Reshaper::write_in_each_tile(TraceRow row) {
  for (std::size_t tile = 0; tile < reshaping_.tiles; ++tile) {
    HELIO_TRY(writer_.write(row, {job_in_tile(row.job, tile)}));
    row.src = TorId(row.src.value + intake_.tors());
    row.dst = TorId(row.dst.value + intake_.tors());
  }
  return {};
}

std::string Reshaper::job_in_tile(std::uint32_t job, std::size_t tile) const {
  const std::string_view name = intake_.jobs().name_of(job);
  return name.empty() || reshaping_.tiles == 1 ? std::string(name) : fmt::format("{}.{}", name, tile);
}

Result<TraceTotals> Reshaper::add(const JobGraph& graph) {
  TraceTotals totals = writer_.totals();
  const std::vector<Duration> starts = graph.earliest_starts();
  for (StepIndex index = 0; index < starts.size(); ++index) {
    if (const Result<> written = write(graph, index, starts[index], totals); !written)
      return intake_.error_at(graph.steps()[index].row, written.error());
  }
  return totals;
}

Result<> Reshaper::write(const JobGraph& graph, StepIndex index, Duration earliest_start,
                         TraceTotals& totals) {
  JobStep step = graph.steps()[index];
  if (step.row.dst == kAllTors && reshaping_.tiles > 1)
    return bad_input("--tile cannot copy a row to * that waits or has an id");
  if (graph.steps().size() * reshaping_.tiles > kMaxJobSteps)
    return bad_input("--tile would make more than {} rows that wait", kMaxJobSteps);
  HELIO_TRY(resize(step.row));
  const Duration delay = HELIO_TRY(sped_up(step.delay));
  const Duration start = HELIO_TRY(sped_up(earliest_start));
  totals.length = std::max(totals.length, start + step.row.duration);
  for (std::size_t tile = 0; tile < reshaping_.tiles; ++tile) {
    HELIO_TRY(graph.count(step, start, totals));
    const auto id_of = [&](StepIndex other) { return (other * reshaping_.tiles) + tile + 1; };
    const auto in_tile = [&](TorId tor) { return TorId(tor.value + (tile * intake_.tors())); };
    TraceRow row = step.row;
    row.src = in_tile(row.src);
    row.dst = in_tile(row.dst);
    std::string& tors = group_texts_[{step.group, tile}];
    if (step.collective && tors.empty()) {
      std::vector<TorGroup::Member> members;
      for (const auto& [tor, ranks] : graph.group_of(step).members())
        members.push_back({in_tile(tor), ranks});
      tors = TorGroup(members).text();
    }
    HELIO_TRY(writer_.write(
        row, {job_in_tile(row.job, tile), fmt::to_string(id_of(index)),
              fmt::format("{}", fmt::join(graph.awaited_by(index) | std::views::transform(id_of), " ")),
              delay, step.collective, step.collective ? tors : std::string_view(), step.announced}));
  }
  return {};
}

}  // namespace heliostat
