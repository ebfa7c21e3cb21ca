#include "emulation/host/feed_counters.h"

#include "fabric/demand.h"

namespace heliostat {

FeedCounters::FeedCounters(const Site& site, HostId host)
    : period_(site.fabric.data_plane.counter_period()),
      first_(site.layout.first_tor(host)),
      end_(site.layout.end_tor(host)) {}

void FeedCounters::take(Time end, const ArrivalBatch& batch, CounterListener& listener) {
  if (batch.restates) silence_all();
  for (const ArrivalEdge& edge : batch.edges) {
    if (edge.src < first_ || edge.src >= end_ || edge.src == edge.dst) continue;
    Counter& counter = list(edge.key());
    const std::int64_t rate = std::clamp<std::int64_t>(counter.rate + edge.change.value, 0, kMaxDemand.value);
    const Duration into_read = std::clamp(edge.at - (*batch.read_at - period_), Duration(), period_);
    counter.shortfall += (rate - std::exchange(counter.rate, rate)) * into_read.count();
  }
  show(end - period_, end, listener);
}

void FeedCounters::stop(Time since, Time end, CounterListener& listener) {
  silence_all();
  show(since, end, listener);
}

void FeedCounters::list_rates(std::vector<RateChange>& rates) const {
  for (const auto& [key, counter] : counters_) {
    const auto [src, dst] = ArrivalEdge::pair_of(key);
    rates.push_back({src, dst, {}, counter.shown});
  }
}

FeedCounters::Counter& FeedCounters::list(std::uint32_t key) {
  Counter& counter = counters_[key];
  if (!std::exchange(counter.listed, true)) listed_.push_back(key);
  return counter;
}

void FeedCounters::silence_all() {
  for (const auto& [key, counter] : counters_) list(key).rate = 0;
}

void FeedCounters::show(Time start, Time end, CounterListener& listener) {
  std::ranges::sort(listed_);
  changes_.clear();
  std::erase_if(listed_, [&](std::uint32_t key) {
    const auto found = counters_.find(key);
    Counter& counter = found->second;
    const std::int64_t gained = counter.rate - (std::exchange(counter.shortfall, 0) / period_.count());
    const ShortRate shown = std::clamp(Rate(gained), Rate(), kMaxDemand);
    if (shown != counter.shown) {
      const auto [src, dst] = ArrivalEdge::pair_of(key);
      changes_.push_back({src, dst, std::exchange(counter.shown, shown), shown});
    }
    if (shown.value != counter.rate) return false;
    counter.listed = false;
    if (counter.rate == 0) counters_.erase(found);
    return true;
  });
  listener.read_since(start, end, changes_);
}

}  // namespace heliostat
