#include "experiment/trace/import/reshaper.h"

#include <cmath>

namespace heliostat {

Reshaper::Reshaper(Intake& intake, Duration origin, TraceWriter& writer)
    : intake_(intake),
      reshaping_(intake.options().reshaping),
      origin_(origin),
      writer_(writer),
      scaler_(reshaping_.scale) {}

Result<> Reshaper::add(const TraceRow& row) {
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

TraceRow Reshaper::cut(TraceRow row) const {
  const Duration start = row.start - origin_;
  const Duration to = reshaping_.to.value_or(Duration::max());
  const Duration first = std::max(start, reshaping_.from);
  const Duration last = std::min(start + row.duration, to);
  if (row.duration == 0s) {
    if (start < reshaping_.from || start >= to) row.bytes = Bytes(0);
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

Result<> Reshaper::write(TraceRow row) {
  const Duration end = HELIO_TRY(sped_up(row.start + row.duration));
  row.start = HELIO_TRY(sped_up(row.start));
  if (row.duration > 0s) row.duration = std::max<Duration>(end - row.start, 1us);
  const std::optional<Bytes> bytes = scaler_.scaled(row.bytes);
  if (!bytes) return bad_input("--scale would give this record more than {} bytes", kMaxRowBytes.value);
  row.bytes = *bytes;
  for (std::size_t tile = 0; tile < reshaping_.tiles; ++tile) {
    HELIO_TRY(writer_.write(row));
    row.src = TorId(row.src.value + intake_.tors());
    if (row.dst != kAllTors) row.dst = TorId(row.dst.value + intake_.tors());
  }
  return {};
}

}  // namespace heliostat
