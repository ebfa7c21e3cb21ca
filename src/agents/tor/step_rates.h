#pragma once

#include <vector>

#include "agents/tor/tor_driver.h"

namespace heliostat {

// Finds the changes in counters that are read whole: it turns each ToR's steps into rates, and passes on
// those that differ from the step before. Steps that are shorter than a read are added up.
class StepRates : public ArrivalListener {
 public:
  // `listener` outlives this.
  StepRates(const Site& site, HostId host, CounterListener& listener);

  void arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override;
  // Takes a ToR whose steps have ceased to be silent.
  void expire(Time now);

 private:
  struct Source {
    Time start = kLongAgo;
    Time end = kLongAgo;
    std::vector<ArrivalRun> runs;                    // Between those two.
    std::vector<std::pair<TorId, ShortRate>> rates;  // As last told, in order of destination.
  };

  void tell(TorId src, Source& source);

  CounterListener& listener_;
  Duration period_;
  Duration longest_gap_;
  TorId first_;
  std::vector<Source> sources_;
  Time expire_at_ = kNever;
  std::vector<ArrivalRun> merged_;
  std::vector<std::pair<TorId, ShortRate>> rates_;
  std::vector<RateChange> changes_;
};

}  // namespace heliostat
