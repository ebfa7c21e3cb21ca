#include "emulation/host/early_batches.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostHeldItems = std::size_t{1} << 24;
constexpr Duration kLongestHold = 1h;

}  // namespace

EarlyBatches::EarlyBatches(const Site& site, HostId host, Incarnation boot, CounterListener& counters)
    : site_(site), host_(host), boot_(boot), counters_(counters) {}

// A batch that is dropped here is as good as lost on its way.
void EarlyBatches::add(Time now, NodeId client, ArrivalBatch batch, Outbox& out) {
  Time at = now;
  if (batch.host == boot_) {
    const Time read = batch.read_at ? batch.trace_start + *batch.read_at : now;
    if (std::chrono::abs(read - now) > kLongestHold || items_ + batch.items() >= kMostHeldItems) return;
    const std::pair key(batch.feed, batch.feeder);
    if (!feeds_.contains(key)) feeds_.emplace(key, Feed{FeedCounters(site_, host_)});
    Feed& feed = feeds_.at(key);
    if (batch.sequence <= feed.sequence) return;
    if (batch.sequence != feed.sequence + 1 || (feed.lost_edges && batch.wants_answer)) {
      feed.lost_edges = true;
      out.send(client, IngressReply{EdgesLost{batch.sequence}});
    }
    feed.lost_edges &= !batch.restates;
    feed.sequence = batch.sequence;
    if (batch.restates && !feed.counters.silent() && read > feed.read + longest_counter_gap(site_.fabric))
      feed.counters.stop(feed.read, read, counters_);
    // The later batches of one read have no edges, and must not count as the next read.
    if (batch.read_at && (std::exchange(feed.read, read) != read || batch.restates))
      feed.counters.take(read, batch, counters_);
    feed.due = std::max(feed.due, read);
    at = feed.fed_at = std::max(now, feed.due);
    expire_at_ = std::min(expire_at_, at + longest_counter_gap(site_.fabric));
  }
  items_ += 1 + batch.items();
  held_.insert(std::ranges::upper_bound(held_, at, {}, &Due::at), {at, client, std::move(batch)});
}

std::optional<EarlyBatches::Due> EarlyBatches::take(Time until) {
  if (next_due() > until) return std::nullopt;
  Due due = std::move(held_.front());
  held_.pop_front();
  items_ -= 1 + due.batch.items();
  return due;
}

std::vector<RateChange> EarlyBatches::counted_rates() const {
  std::vector<RateChange> rates;
  for (const auto& [key, feed] : feeds_) feed.counters.list_rates(rates);
  return rates;
}

Time EarlyBatches::expire(Time now) {
  if (now < expire_at_) return expire_at_;
  expire_at_ = kNever;
  for (auto at = feeds_.begin(); at != feeds_.end();) {
    Feed& feed = at->second;
    if (const Time ends = feed.fed_at + longest_counter_gap(site_.fabric); ends > now) {
      expire_at_ = std::min(expire_at_, ends);
      ++at;
    } else {
      if (!feed.counters.silent()) feed.counters.stop(feed.read, now, counters_);
      at = feeds_.erase(at);
    }
  }
  return expire_at_;
}

}  // namespace heliostat
