#include "control/collector/row_tap.h"

namespace heliostat {
namespace {

// An answer of about this many rows holds up the reports behind it for a tenth of a millisecond.
constexpr std::size_t kRowsInBatch = 512;

}  // namespace

void RowTap::keep(Time now, Time measured_at, const RowView& row) {
  DemandRow& last = latest_[row.src.value];
  if (last.src == row.src && last.remainder == row.remainder && std::ranges::equal(last.pairs, row.pairs))
    return;
  last.assign(row);
  if (batches_.empty() || batches_.back().was_read || batches_.back().rows.size() >= kRowsInBatch)
    batches_.push_back({now});
  Batch& batch = batches_.back();
  batch.rows.add(row);
  batch.measured_at.push_back(measured_at);
  const std::size_t bytes = sizeof(DemandRows::Head) + sizeof(Time) + row.pairs.size_bytes();
  batch.bytes += bytes;
  bytes_ += bytes;
}

DemandView RowTap::read(Time now, const ReadDemand& request) {
  const std::uint64_t end = first_batch_ + batches_.size();
  DemandView view{.as_of = now, .next = {collector_, end}, .whole = true};
  if (!request.after) return view;
  asked_at_ = now;
  const bool was_open = !latest_.empty();
  latest_.resize(tors_, {.src = kNoTor});
  if (!batches_.empty()) batches_.back().was_read = true;
  auto [collector, next] = *request.after;
  if (!was_open || collector != collector_ || next < first_batch_ || next > end) return view;
  view.first_batch = next;
  for (; next < end && view.rows.size() < kRowsInBatch; ++next) {
    const Batch& batch = batches_[next - first_batch_];
    for (const RowView row : batch.rows.views()) view.rows.add(row);
    view.measured_at.insert(view.measured_at.end(), batch.measured_at.begin(), batch.measured_at.end());
  }
  view.whole = false;
  view.more = next < end;
  view.next.batch = next;
  return view;
}

void RowTap::forget_old(Time now) {
  if (latest_.empty()) return;
  const bool closes = now > asked_at_ + kKeptFor;
  while (!batches_.empty() && (closes || bytes_ > kMostBytes || now > batches_.front().began_at + kKeptFor)) {
    bytes_ -= batches_.front().bytes;
    batches_.pop_front();
    ++first_batch_;
  }
  if (!closes) return;
  latest_ = std::vector<DemandRow>();
  ++first_batch_;  // So that a client which comes back learns that it has missed changes.
}

}  // namespace heliostat
