#include "emulation/feeders/counter_player.h"

#include "base/check.h"

namespace heliostat {

CounterPlayer::CounterPlayer(const Site& site, HostId host, std::unique_ptr<TraceCursor> rows, Time start)
    : first_(site.layout.first_tor(host)),
      start_(start),
      schedule_(site, host),
      keep_alive_(site.fabric.data_plane.frame_period),
      rows_(std::move(rows)),
      next_row_(rows_->next()) {}

Duration CounterPlayer::next_change() const {
  return std::min(next_row_ ? next_row_->start : Duration::max(), row_ends_.next_due());
}

std::optional<Time> CounterPlayer::next_due() const {
  if (had_edges_) return start_ + read_end_ + schedule_.period();
  const Duration due = std::min(next_change(), rates_.empty() ? Duration::max() : read_end_ + keep_alive_);
  return due == Duration::max() ? std::nullopt : std::optional(schedule_.read_after(start_ + due));
}

void CounterPlayer::play(std::deque<ArrivalBatch>& batches) {
  read_end_ = *next_due() - start_;
  ArrivalBatch& batch = batches.emplace_back();
  Bytes started;
  for (Duration at = next_change(); at < read_end_; at = next_change()) {
    if (row_ends_.next_due() == at) {
      for (const RowEnd& row : row_ends_.take_due()) change_rate(row.pair, at, -row.rate, batch);
    }
    for (; next_row_ && next_row_->start == at; next_row_ = rows_->next()) {
      const TraceRow& row = *next_row_;
      HELIO_CHECK(row.duration > 0ns);
      const RowEnd end{at + row.duration, ArrivalEdge{row.src, row.dst}.key(),
                       fine_rate(row.bytes, row.duration)};
      change_rate(end.pair, at, end.rate, batch);
      row_ends_.push(end);
      started += row.bytes;
    }
  }
  batch.read_at = read_end_;
  batch.steps.push_back({.src = first_, .start = read_end_ - schedule_.period(), .end = read_end_});
  if (started > Bytes()) batch.excess.push_back({first_, started});
  had_edges_ = !batch.edges.empty();
}

void CounterPlayer::change_rate(std::uint32_t pair, Duration at, Fine change, ArrivalBatch& batch) {
  const auto found = rates_.try_emplace(pair, 0).first;
  Fine& rate = found->second;
  const Rate edge = counted(rate + change) - counted(rate);
  rate += change;
  if (rate == 0) rates_.erase(found);
  const auto [src, dst] = ArrivalEdge::pair_of(pair);
  if (edge != Rate()) batch.edges.push_back({src, dst, at, edge});
}

std::vector<ArrivalEdge> CounterPlayer::rates() const {
  std::vector<ArrivalEdge> edges;
  for (const auto& [pair, rate] : rates_) {
    const auto [src, dst] = ArrivalEdge::pair_of(pair);
    if (counted(rate) != Rate()) edges.push_back({src, dst, 0s, counted(rate)});
  }
  std::ranges::sort(edges, {}, &ArrivalEdge::key);
  return edges;
}

}  // namespace heliostat
