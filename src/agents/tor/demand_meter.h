#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "agents/tor/duty_cycle.h"
#include "agents/tor/rate_estimate.h"
#include "agents/tor/tor_driver.h"
#include "base/prefetch.h"
#include "base/work_list.h"
#include "fabric/demand.h"
#include "fabric/need.h"

namespace heliostat {

// Turns the bytes that have arrived at a host's ToRs, and their queue depths, into demand rows.
class DemandMeter : public ArrivalListener {
 public:
  DemandMeter(const Site& site, HostId host);

  bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override;
  void expect(TorId src) const override { prefetch(std::span(sources_[index(src)].pairs)); }

  // The ToRs at which some pair has come to want a different number of circuits, or the lighter pairs have
  // changed by a link between them.
  WorkList<TorId>& changed() { return changed_; }
  DemandRow row(Time now, TorId src, const TorDriver& queues);
  // Returns when the need that it meets began, or kNever if it meets none.
  Time gained_circuit(TorId src, TorId dst);
  void lost_circuit(TorId src, TorId dst);

 private:
  struct Pair {
    TorId dst;
    bool named = false;  // In the last row.
    std::int32_t wanted = 0;
    PairNeeds needs;
    Demand demand;
    Rate reported;  // The mean of `demand` at the last row.
    RateEstimate estimate;
    DutyCycle duty;
  };

  // Only pairs that have been heavy enough to name are followed one by one, and the rest in sum.
  struct Source {
    std::vector<Pair> pairs;  // In order of destination.
    Bytes light_bytes;
    Time light_since = kLongAgo;
    Rate light_rate;
    Time backlog_since = kNever;
    boost::container::small_vector<TorId, 16> circuits;  // Where each leads.
  };

  Pair* find(TorId src, TorId dst);
  Time counted_until(Time now);
  void forget_stopped(Source& source, Time counted) const;
  void name_heaviest(TorId src, Source& source) const;
  // Both return whether the pair now wants a different number of circuits.
  bool measure(Pair& pair, Bytes bytes, Time start, Time end) const;
  bool update_demand(Pair& pair) const;
  [[nodiscard]] std::size_t index(TorId src) const { return src.value - first_.value; }

  Rate link_;
  Rate threshold_;
  Rate named_from_;
  Duration memory_;
  // Pairs under the threshold are named only until a row has this many, which is enough to fill its ports.
  // Each that waits is work for the planner.
  std::size_t most_light_;
  Duration flight_;
  Duration longest_gap_;  // Between the runs of a pair that has not stopped.
  TorId first_;
  std::vector<Source> sources_;
  WorkList<TorId> changed_;
  Time newest_run_ = kLongAgo;
  Time newest_run_seen_ = kLongAgo;
  Time progressed_at_ = kLongAgo;
};

}  // namespace heliostat
