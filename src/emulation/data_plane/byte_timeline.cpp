#include "emulation/data_plane/byte_timeline.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kMostEntries = 1024;  // While nobody takes them, the oldest two are joined.

// The oldest entry may gather for ever.
void add_to(Bytes& sum, Bytes more) { sum = std::min(sum + more, kMostBytesMoved); }

}  // namespace

void ByteTimeline::accept(Time start, Time end, Bytes bytes) {
  if (bytes == Bytes()) return;
  ledger_.accepted += bytes;
  std::int64_t round = rounds_.number_at(start);
  Bytes entered;
  for (; rounds_.start_of(round + 1) < end; ++round) {
    const Duration passed = rounds_.start_of(round + 1) - start;
    const Bytes so_far(mul_div(bytes.value, passed.count(), (end - start).count()));
    add_to(entry(round).accepted, so_far - std::exchange(entered, so_far));
  }
  add_to(entry(round).accepted, bytes - entered);
}

void ByteTimeline::deliver(std::int64_t round, Path path, Bytes bytes) {
  if (bytes == Bytes()) return;
  ledger_.delivered[path] += bytes;
  add_to(entry(round).delivered[path], bytes);
}

BytesMoved& ByteTimeline::entry(std::int64_t round) {
  if (entries_.size() > kMostEntries) {
    const BytesMoved oldest = entries_.front();
    entries_.erase(entries_.begin());
    BytesMoved& next = entries_.front();
    next.from = oldest.from;
    add_to(next.accepted, oldest.accepted);
    for (const Path path : all_values<Path>()) add_to(next.delivered[path], oldest.delivered[path]);
  }
  const Time start = rounds_.start_of(round);
  // No more entries than rounds come after this one, and under load there is one for each.
  const std::int64_t newer = std::clamp<std::int64_t>(newest_ - round, 0, std::ssize(entries_));
  newest_ = std::max(newest_, round);
  const auto not_after = [&](const BytesMoved& each) {
    ++work_;
    return each.from <= start;
  };
  auto later = entries_.end() - newer;
  if (later != entries_.end() && not_after(*later))
    later = std::partition_point(later, entries_.end(), not_after);
  ++work_;
  if (later != entries_.begin() && later[-1].at > start) return later[-1];
  return *entries_.insert(later, {.from = start, .at = rounds_.start_of(round + 1)});
}

}  // namespace heliostat
