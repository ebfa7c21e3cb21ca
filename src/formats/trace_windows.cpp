#include "formats/trace_windows.h"

#include <algorithm>

#include "formats/scaling.h"

namespace heliostat {
namespace {

// The part of the row that is played with the window, still at the trace's own times.
std::optional<TraceRow> part_within(TraceRow row, const TraceWindows::Window& window) {
  if (row.duration == 0s) {
    const bool within = window.played_from <= row.start && row.start < window.until;
    return within ? std::optional(row) : std::nullopt;
  }
  const Duration start = std::max(row.start, window.played_from);
  const Duration end = std::min(row.start + row.duration, window.until);
  if (end <= start) return std::nullopt;
  const auto sent_by = [&](Duration time) {
    return Bytes(mul_div(row.bytes.value, (time - row.start).count(), row.duration.count()));
  };
  row.bytes = sent_by(end) - sent_by(start);
  row.start = start;
  row.duration = end - start;
  return row;
}

}  // namespace

TraceWindows::TraceWindows(Trace trace, Duration length, Duration warm_up)
    : trace_(std::move(trace)), length_(length), warm_up_(warm_up) {
  for (Duration from = 0s; from <= trace_.length(); from += length)
    windows_.push_back({std::max<Duration>(from - warm_up, 0s), from, from + length, trace_.row_count()});
  const std::size_t tors = trace_.tors_named();
  std::vector<double> sent(windows_.size() * tors);
  std::vector<double> received(sent.size());
  std::vector<bool> has_traffic(windows_.size());
  const auto rows = trace_.rows_after(0);
  for (std::uint64_t place = 0; const std::optional<TraceRow> row = rows->next(); ++place) {
    for (auto index = static_cast<std::size_t>(row->start / length); index < windows_.size(); ++index) {
      Window& window = windows_[index];
      const std::optional<TraceRow> part = part_within(*row, window);
      if (!part) break;
      if (part->start >= window.from || part->start + part->duration > window.from) has_traffic[index] = true;
      const auto bytes = static_cast<double>(part->bytes.value);
      window.rows_before = std::min(window.rows_before, place);
      window.bytes += bytes;
      window.busiest_tor = std::max(window.busiest_tor, sent[(index * tors) + row->src.value] += bytes);
      if (row->dst != kAllTors)
        window.busiest_tor = std::max(window.busiest_tor, received[(index * tors) + row->dst.value] += bytes);
    }
  }
  std::erase_if(windows_, [&](const Window& window) { return !has_traffic[window.from / length]; });
  std::ranges::stable_sort(windows_, std::greater(), &Window::busiest_tor);
}

Result<Trace> TraceWindows::rows_of(const Window& window, double scale, std::size_t tors) const {
  ByteScaler scaler(scale);
  const auto produce = [&](const RowSink& sink) -> Result<> {
    // The rows that are cut at the front all start together, and so must be put in order of line.
    std::vector<TraceRow> under_way;
    const auto rows = trace_.rows_after(window.rows_before);
    std::optional<TraceRow> row = rows->next();
    for (; row && row->start <= window.played_from; row = rows->next()) {
      if (const std::optional<TraceRow> part = part_within(*row, window)) under_way.push_back(*part);
    }
    std::ranges::sort(under_way, InTimeOrder());
    const auto add = [&](TraceRow part) -> Result<> {
      part.bytes = HELIO_TRY(scaler.bytes_of(part));
      part.start -= window.played_from;
      part.job = kNoJob;
      return sink(part);
    };
    for (const TraceRow& part : under_way) HELIO_TRY(add(part));
    for (; row && row->start < window.until; row = rows->next())
      HELIO_TRY(add(part_within(*row, window).value()));
    return {};
  };
  return Trace::collect(produce, tors);
}

}  // namespace heliostat
