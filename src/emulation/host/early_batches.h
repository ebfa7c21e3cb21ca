#pragma once

#include <deque>
#include <map>

#include "emulation/host/feed_counters.h"

namespace heliostat {

// Feeders run ahead, so that no need waits for one. This holds their batches until their time, and works out
// ahead what the counters will show.
class EarlyBatches {
 public:
  struct Due {
    Time at;  // Its time, or when it came if that was later.
    NodeId client;
    ArrivalBatch batch;
  };

  // The site and `counters` outlive this. `counters` is told each read ahead of its time.
  EarlyBatches(const Site& site, HostId host, Incarnation boot, CounterListener& counters);

  void add(Time now, NodeId client, ArrivalBatch batch, Outbox& out);
  // The first whose time is `until` at the latest. A feeder's batches keep their order.
  std::optional<Due> take(Time until);
  [[nodiscard]] Time next_due() const { return held_.empty() ? kNever : held_.front().at; }
  // Stops the counters of feeders that have fallen silent. Returns when to call it next.
  Time expire(Time now);
  // The changes that lead from no traffic to what the counters were last told.
  [[nodiscard]] std::vector<RateChange> counted_rates() const;

 private:
  struct Feed {
    FeedCounters counters;
    std::uint64_t sequence = 0;
    Time read = kLongAgo;
    Time due = kLongAgo;     // Of its last batch.
    Time fed_at = kLongAgo;  // The same, or when that came if it was late.
    bool lost_edges = false;
  };

  const Site& site_;
  HostId host_;
  Incarnation boot_;
  CounterListener& counters_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Feed> feeds_;  // By feed and feeder.
  std::deque<Due> held_;
  std::size_t items_ = 0;
  Time expire_at_ = kNever;
};

}  // namespace heliostat
