#pragma once

#include <vector>

#include "agents/tor/tor_driver.h"
#include "protocol/change_finder.h"

namespace heliostat {

// Turns the reads of a host's counters into samples of demand. A read that shows a large change is a sample
// of its own, and so is the next, since the first covers only part of the new rate. Other reads add up until
// the ToR's turn. A step longer than a read stands for reads that showed no such change, and ends its sample.
//
// In a burst the planner is the bottleneck, and two rows from each ToR cost more than one read's wait. So
// there the first of the two samples is passed on with the second.
class CounterWatch : public ArrivalListener {
 public:
  // `samples` outlives this.
  CounterWatch(const Site& site, HostId host, ArrivalListener& samples);

  bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override;
  void expect(TorId src) const override;

 private:
  struct Source {
    Time sample_start = kLongAgo;
    Time read_until = kLongAgo;
    bool silent = true;            // In its last sample.
    bool follows_change = false;   // The next read does.
    std::vector<ArrivalRun> runs;  // Since `sample_start`, in order of destination.
  };

  // Fills `changed_`.
  void find_changes(TorId src, const Source& source, Time end, std::span<const ArrivalRun> runs);
  // Counts a ToR that has found a change.
  bool joins_burst(Time read_end);
  void add_to_sample(Source& source, std::span<const ArrivalRun> runs);
  // Both return whether the sample brought news.
  bool end_sample(TorId src, Source& source);
  bool pass_on(TorId src, Source& source, std::span<const ArrivalRun> runs, std::span<const TorId> changed);

  ArrivalListener& samples_;
  ChangeFinder finder_;
  TorId first_;
  std::vector<Source> sources_;
  Time newest_change_ = kLongAgo;
  std::size_t tors_changed_ = 0;  // In that read.
  std::vector<TorId> changed_;
  std::vector<ArrivalRun> merged_;
};

}  // namespace heliostat
