#pragma once

#include <vector>

#include "base/prefetch.h"
#include "base/work_list.h"
#include "fabric/demand.h"
#include "tor/data_plane/data_plane.h"
#include "tor/rate_estimate.h"

namespace heliostat {

// Turns the bytes that have arrived at a host's ToRs, and their queue depths, into demand rows.
class DemandMeter : public ArrivalListener {
 public:
  DemandMeter(const Site& site, HostId host);

  bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override;
  void expect(TorId src) const override { prefetch(std::span(sources_[index(src)].pairs)); }

  // The ToRs at which some pair has come to want a different number of circuits.
  WorkList<TorId>& changed() { return changed_; }
  DemandRow row(Time now, TorId src, const DataPlane& queues);
  // When the pair last came to want another circuit. kNever if it wants none, or has lost one since: the next
  // is then only a replacement, as when a chain moves it to another spine.
  [[nodiscard]] Time needed_at(TorId src, TorId dst);
  void lost_circuit(TorId src, TorId dst);

 private:
  struct Pair {
    TorId dst;
    std::int32_t wanted = 0;
    Time needed_at = kNever;
    RateEstimate estimate;
  };

  // Only pairs that have been heavy enough to name are followed one by one, and the rest in sum.
  struct Source {
    std::vector<Pair> pairs;  // In order of destination.
    Bytes light_bytes;
    Time light_since = kLongAgo;
    Rate light_rate;
  };

  Pair* find(TorId src, TorId dst);
  Time counted_until(Time now);
  void forget_stopped(Source& source, Time counted) const;
  // Both return whether the pair now wants a different number of circuits.
  bool measure(Pair& pair, Bytes bytes, Time start, Time end) const;
  bool update_wanted(Pair& pair) const;
  [[nodiscard]] std::size_t index(TorId src) const { return src.value - first_.value; }

  Rate link_;
  Rate threshold_;
  Rate named_from_;
  Duration memory_;
  Duration backlog_horizon_;
  Duration longest_gap_;  // Between the runs of a pair that has not stopped.
  TorId first_;
  std::vector<Source> sources_;
  WorkList<TorId> changed_;
  Time newest_run_ = kLongAgo;
  Time newest_run_seen_ = kLongAgo;
  Time progressed_at_ = kLongAgo;
};

}  // namespace heliostat
