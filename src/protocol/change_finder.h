#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "protocol/ingress.h"
#include "protocol/read_schedule.h"

namespace heliostat {

// The rule by which a host's ToRs find a large change of rate in a read of their counters. It sees nothing
// but bytes counted between reads. A feeder applies it too, to know which reads it may leave out.
class ChangeFinder {
 public:
  // What one pair's counter gained in the newest read, and in the reads before it that are in no sample yet.
  struct Counted {
    TorId dst;
    Bytes earlier;
    Bytes newest;
  };
  // A pair that was heavy in a ToR's last sample.
  struct Level {
    TorId dst;
    ShortRate rate;
    Time changed_at = kLongAgo;  // The end of the last read in which it stood out.
  };

  ChangeFinder(const Site& site, HostId host);

  [[nodiscard]] const ReadSchedule& schedule() const { return schedule_; }
  // A pair that is slower than this counts as silent.
  [[nodiscard]] Rate least_heavy() const { return large_change_ / 2; }
  [[nodiscard]] std::span<const Level> levels(TorId src) const {
    const Levels& known = levels_[src.value - first_.value];
    return {known.data(), known.size()};
  }
  void prefetch(TorId src) const { heliostat::prefetch(std::span(&levels_[src.value - first_.value], 1)); }

  // Whether the read that ends at `end` differs much from the earlier ones since `sample_start`, or if there
  // are none, from the last sample.
  [[nodiscard]] bool stands_out(TorId src, Time sample_start, Time end, const Counted& pair) const;
  // Takes each sample of a ToR in turn. `changed` are the pairs that stood out, if it is such a read.
  void take_sample(TorId src, Time start, Time end, std::span<const ArrivalRun> runs,
                   std::span<const TorId> changed = {});

 private:
  using Levels = boost::container::small_vector<Level, 14>;  // In order of destination.

  ReadSchedule schedule_;
  Rate large_change_;
  TorId first_;
  std::vector<Levels> levels_;  // By ToR.
  std::vector<Level> heavy_;    // Scratch space.
};

}  // namespace heliostat
