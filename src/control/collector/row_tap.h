#pragma once

#include <deque>

#include "protocol/demand_view.h"

namespace heliostat {

// Keeps every change of a collector's rows, however small, for the clients that record them. It holds
// nothing, and costs one test for each row, unless a client has asked lately.
class RowTap {
 public:
  // Changes are kept for this long, and a client that is silent for longer is taken to be gone.
  static constexpr Duration kKeptFor = 5s;
  static constexpr std::size_t kMostBytes = 64 << 20;

  RowTap(Incarnation collector, std::size_t tors) : collector_(collector), tors_(tors) {}

  void take(Time now, Time measured_at, const RowView& row) {
    if (!latest_.empty()) keep(now, measured_at, row);
  }
  // Null unless the ToR has reported since the tap was opened.
  [[nodiscard]] const DemandRow* latest(TorId tor) const {
    return latest_.empty() || latest_[tor.value].src != tor ? nullptr : &latest_[tor.value];
  }
  // If the answer is `whole`, it is for the caller to add the rows.
  DemandView read(Time now, const ReadDemand& request);
  void forget_old(Time now);

 private:
  struct Batch {
    Time began_at;
    DemandRows rows;
    std::vector<Time> measured_at;
    std::size_t bytes = 0;
    bool was_read = false;
  };

  void keep(Time now, Time measured_at, const RowView& row);

  Incarnation collector_;
  std::size_t tors_;
  Time asked_at_ = kLongAgo;
  std::vector<DemandRow> latest_;  // Empty while the tap is closed.
  std::deque<Batch> batches_;
  std::uint64_t first_batch_ = 1;
  std::size_t bytes_ = 0;
};

}  // namespace heliostat
