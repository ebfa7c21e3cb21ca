#include "agents/tor/drop_history.h"

#include <algorithm>

namespace heliostat {

void DropHistory::note(Time now, const TorDriver& driver) {
  if (now < noted_at_ + 1s) return;
  noted_at_ = now;
  for (TorId tor = first_; DropCounters & before : counted_) {
    const DropCounters counters = driver.drops(tor);
    const RackDrops gained{tor, counters.all - before.all, counters.as_receiver - before.as_receiver};
    if (gained.bytes > Bytes()) {
      entries_.push_back({now, gained});
      total_ += gained.bytes;
    }
    before = counters;
    tor = tor.next();
  }
  for (; entries_.size() > kMostEntries; entries_.pop_front())
    known_since_ = entries_.front().until + kDropWindow;
}

std::optional<std::vector<RackDrops>> DropHistory::between(Time from, Time to) const {
  if (to < known_since_) return std::nullopt;
  std::vector<RackDrops> racks(counted_.size());
  auto entry = std::ranges::upper_bound(entries_, from, {}, &Entry::until);
  for (; entry != entries_.end() && entry->until <= to; ++entry) {
    RackDrops& sum = racks[entry->drops.tor.value - first_.value];
    sum = {entry->drops.tor, sum.bytes + entry->drops.bytes, sum.as_receiver + entry->drops.as_receiver};
  }
  std::erase_if(racks, [](const RackDrops& rack) { return rack.bytes == Bytes(); });
  return racks;
}

// A counter for each rack would be thousands of series, and one that came and went would hide its first rise.
void DropHistory::measure(Time now, std::vector<Metric>& metrics) const {
  metrics.push_back(
      Metric::counter("tor_dropped_bytes_total", "Bytes that this host's racks have dropped", total_.value));
  std::vector<RackDrops> racks = between(now - 1min, now).value_or(std::vector<RackDrops>());
  std::ranges::stable_sort(racks, std::greater(), &RackDrops::bytes);
  for (const RackDrops& rack : racks | std::views::take(kMostRacksMeasured)) {
    metrics.push_back(Metric::gauge("tor_recently_dropped_bytes",
                                    "The last minute's drops, of the eight racks here that had most",
                                    rack.bytes.value)
                          .with("tor", fmt::to_string(rack.tor)));
  }
}

}  // namespace heliostat
