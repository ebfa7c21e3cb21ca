#include "control/controller/live/row_store.h"

namespace heliostat {
namespace {

// Filing these takes about as long as the rest of a turn. More at once are a burst.
constexpr std::size_t kRowsFiledATurn = 96;
constexpr std::size_t kFiledRowsAhead = 8;

}  // namespace

RowStore::RowStore(const Fabric& fabric)
    : longest_hold_(std::min(fabric.flight_time(), fabric.control.report_period) * 3 / 4),
      newest_(fabric.tors),
      filed_(fabric.tors),
      peaks_(fabric) {}

DemandPeaks& RowStore::peaks() {
  file_held(held_.size());
  return peaks_;
}

const DemandPeaks& RowStore::peaks() const {
  file_held(held_.size());
  return peaks_;
}

// The old row is read whole for its peaks, so this loads as much as a ToR with all its ports in use sends.
void RowStore::expect_row(TorId tor) const {
  prefetch(std::as_bytes(std::span(&filed_[tor], 1)).first<4 * kCacheLineBytes>());
  peaks_.expect(tor);
}

void RowStore::keep(Time now, Version version, const RowView& row) {
  if (newest_[row.src].held == nullptr) {
    newest_[row.src].version = version;
    return file(row);
  }
  // It must not overtake the one that is held.
  DemandRows copy;
  copy.add(row);
  const RowView view = copy[0];
  hold(now, version, std::move(copy), {&view, 1});
}

void RowStore::hold(Time now, Version version, DemandRows message, std::span<const RowView> chosen) {
  if (chosen.empty()) return;
  for (const RowView& row : chosen) newest_[row.src] = {version, &held_.emplace_back(row)};
  messages_.push_back({now, std::move(message), chosen.size()});
  arrived_ += chosen.size();
}

void RowStore::note_end(TorId tor) {
  file_held(held_.size());
  note_peaks({tor});
}

// Once rows are overdue, a turn files more than it has brought, so the queue shrinks however busy the loop
// is.
Time RowStore::file_some(Time now) {
  const std::size_t arrived = std::exchange(arrived_, 0);
  if (held_.size() > kRowsFiledATurn && now < messages_.front().at + longest_hold_)
    return messages_.front().at + longest_hold_;
  file_held(kRowsFiledATurn + arrived);
  peaks_.file_some();
  return held_.empty() ? kNever : now;
}

void RowStore::file_held(std::size_t most) const {
  const auto end = held_.begin() + static_cast<std::ptrdiff_t>(std::min(most, held_.size()));
  for_each_ahead<kFiledRowsAhead>(
      std::ranges::subrange(held_.begin(), end),
      [&](const RowView& row) {
        expect_row(row.src);
        prefetch(row.pairs);
      },
      [&](const RowView& row) {
        file(row);
        if (newest_[row.src].held == &row) newest_[row.src].held = nullptr;
        if (--messages_.front().unfiled == 0) messages_.pop_front();
      });
  for (auto left = end - held_.begin(); left > 0; --left) held_.pop_front();
}

void RowStore::file(const RowView& row) const {
  note_peaks(row);
  filed_[row.src].assign(row);
}

// The store knows no circuits, so it takes none of the traffic to have had one.
void RowStore::note_peaks(const RowView& row) const {
  const DemandRow& before = filed_[row.src];
  peaks_.note(row.src, before, row, [&] {
    Rate sum;
    for (const PairDemand& pair : before.pairs) sum += pair.rate;
    return sum;
  });
}

}  // namespace heliostat
