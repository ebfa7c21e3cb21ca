#include "experiment/recording/demand_trace.h"

namespace heliostat {
namespace {

// A real ToR's counters never give the same rate twice. Its bytes are kept all the same.
bool is_about(Rate rate, Rate first) { return std::abs((rate - first).value) <= first.value / 32; }

}  // namespace

void DemandTrace::Span::count_until(Duration at) { bytes += rate * (at - std::exchange(rate_since, at)); }

Result<> DemandTrace::take(Duration at, const RowView& row) {
  Sender& sender = senders_[row.src];
  at = sender.at = std::max<Duration>(sender.at, std::chrono::floor<std::chrono::microseconds>(at));
  next_.clear();
  const auto begin = [&](TorId dst, Rate rate) {
    if (rate > Rate() && dst != row.src) next_.push_back({dst, rate, rate, at, at});
  };
  for (const PairDemand& pair : row.pairs) begin(pair.dst, pair.demand().mean());
  begin(kAllTors, row.remainder);

  for (Span& span : sender.spans) {
    const auto next = std::ranges::lower_bound(next_, span.dst, {}, &Span::dst);
    if (next == next_.end() || next->dst != span.dst || !is_about(next->rate, span.first_rate)) {
      HELIO_TRY(end(row.src, span, at));
      continue;
    }
    if (next->rate != span.rate) span.count_until(at);
    span.rate = next->rate;
    *next = span;
  }
  sender.spans = next_;
  return {};
}

Bytes DemandTrace::bytes_until(Duration at) const {
  Bytes bytes = written_;
  for (const Sender& sender : senders_) {
    for (const Span& span : sender.spans) bytes += span.bytes + span.rate * (at - span.rate_since);
  }
  return bytes;
}

Result<> DemandTrace::end(TorId src, Span span, Duration at) {
  span.count_until(at);
  if (span.bytes == Bytes()) return {};
  written_ += span.bytes;
  if (span.dst == kAllTors) spread_bytes_ += span.bytes;
  // A day of one ToR's whole traffic is more than a row may hold.
  for (std::int64_t parts = 1 + span.bytes.value / (kMaxRowBytes.value / 2); parts > 0; --parts) {
    const TraceRow part{.start = span.start,
                        .duration = std::chrono::floor<std::chrono::microseconds>((at - span.start) / parts),
                        .bytes = span.bytes / parts,
                        .src = src,
                        .dst = span.dst};
    HELIO_TRY(sink_(part));
    span.start += part.duration;
    span.bytes -= part.bytes;
  }
  return {};
}

}  // namespace heliostat
