#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// The counters of a host's emulated switch chips, as far as one feed moves them. It works out from the edges
// which of them gain more or less in a read than in the read before, and tells nothing else: a change that
// falls inside a read shows in part, and its time and its end do not show.
class FeedCounters {
 public:
  FeedCounters(const Site& site, HostId host);

  // Tells the listener of the batch's read, which it has, and which ends at `end`.
  void take(Time end, const ArrivalBatch& batch, CounterListener& listener);
  // Nothing is known of the feed after `since`, which has come to light at `end`.
  void stop(Time since, Time end, CounterListener& listener);
  [[nodiscard]] bool silent() const { return counters_.empty(); }
  void list_rates(std::vector<RateChange>& rates) const;

 private:
  struct Counter {
    std::int64_t rate = 0;
    std::int64_t shortfall = 0;  // By which this read shows less than `rate`, times the period.
    ShortRate shown;
    bool listed = false;
  };

  Counter& list(std::uint32_t key);
  void silence_all();
  void show(Time start, Time end, CounterListener& listener);

  Duration period_;
  TorId first_;
  TorId end_;
  boost::unordered_flat_map<std::uint32_t, Counter> counters_;  // By pair.
  std::vector<std::uint32_t> listed_;                           // Those that the next read may show changed.
  std::vector<RateChange> changes_;
};

}  // namespace heliostat
