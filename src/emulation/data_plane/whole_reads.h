#pragma once

#include <vector>

#include "emulation/data_plane/uplink_ports.h"
#include "protocol/node.h"

namespace heliostat {

// A ToR cannot see its counters between two reads, so this adds up the steps that are shorter than a read.
class WholeReads : public ArrivalListener {
 public:
  // `reads` outlives this.
  WholeReads(const Site& site, HostId host, ArrivalListener& reads)
      : reads_(reads),
        period_(site.fabric.data_plane.counter_period()),
        first_(site.layout.first_tor(host)),
        unread_(site.layout.tors_of(host).size()) {}

  bool arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) override {
    Unread& unread = unread_[src.value - first_.value];
    if (std::exchange(unread.end, end) != start) unread = {start, end};
    if (unread.start < start || end - start < period_) {
      add_runs(unread.runs, runs, scratch_);
      if (end - unread.start < period_) return false;
      runs = unread.runs;
    }
    const bool news = reads_.arrived(src, std::exchange(unread.start, end), end, runs);
    unread.runs.clear();
    return news;
  }

  void expect(TorId src) const override { reads_.expect(src); }

 private:
  struct Unread {
    Time start = kLongAgo;
    Time end = kLongAgo;
    std::vector<ArrivalRun> runs;
  };

  ArrivalListener& reads_;
  Duration period_;
  TorId first_;
  std::vector<Unread> unread_;
  std::vector<ArrivalRun> scratch_;
};

}  // namespace heliostat
