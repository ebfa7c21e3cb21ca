#include "experiment/fast/row_player.h"

namespace heliostat::fast {

RowPlayer::RowPlayer(const Trace& trace, TorId first, TorId end)
    : first_(first),
      rows_(trace.rows(first, end)),
      next_row_(rows_->next()),
      offered_(end.value - first.value) {}

Time RowPlayer::next_due() const {
  const Duration due =
      std::min({next_row_ ? next_row_->start : Duration::max(),
                more_rows_.empty() ? Duration::max() : more_rows_.front().start, ends_.next_due()});
  return due == Duration::max() ? kNever : kTraceStart + due;
}

Result<> RowPlayer::play(Time until, std::vector<TrafficChange>& changes) {
  for (Time at = next_due(); at < until; at = next_due()) {
    if (ends_.next_due() == at - kTraceStart) {
      for (const RowEnd& row : ends_.take_due()) {
        offered_[row.src.value - first_.value] -= row.rate;
        changes.push_back({.at = at, .src = row.src, .dst = row.dst, .rate = BitRate() - row.rate});
      }
    }
    for (; next_row_ && next_row_->start == at - kTraceStart; next_row_ = rows_->next())
      HELIO_TRY(begin(*next_row_, changes));
    for (; !more_rows_.empty() && more_rows_.front().start == at - kTraceStart; more_rows_.pop_front())
      HELIO_TRY(begin(more_rows_.front(), changes));
    changes.insert(changes.end(), flows_.begin(), flows_.end());
    flows_.clear();
  }
  return {};
}

Result<> RowPlayer::begin(const TraceRow& row, std::vector<TrafficChange>& changes) {
  if (row.duration > 0s) return begin_stream(row, changes);
  flows_.push_back({kTraceStart + row.start, row.src, row.dst, row.servers, BitRate(), row.bytes, row.line});
  return {};
}

Result<> RowPlayer::begin_stream(const TraceRow& row, std::vector<TrafficChange>& changes) {
  BitRate& offered = offered_[row.src.value - first_.value];
  if (to_rate(offered) + (row.bytes / row.duration) > kMaxDemand) {
    return bad_input(
        "the fast engine takes at most {} Gb/s at one ToR, and line {} brings ToR {} more; use --engine full",
        kMaxDemand / gbps(1), row.line, row.src);
  }
  const BitRate rate(mul_div(row.bytes.value, kBitRateSpan.count(), row.duration.count()));
  rounded_off_.add(row.bytes);
  rounded_off_.add(rate, -row.duration);
  offered += rate;
  ends_.push({row.start + row.duration, row.src, row.dst, rate});
  changes.push_back({.at = kTraceStart + row.start, .src = row.src, .dst = row.dst, .rate = rate});
  return {};
}

}  // namespace heliostat::fast
