// Finds the pairs whose traffic meets a full static link.
#pragma once

#include "control/planner/staging.h"

namespace heliostat::planning {

// The bars go by the mean load, and by the senders' own queues. But where a few routes share a link, a relay
// drops traffic that neither shows. The senders of that traffic are treated as if their queues stood.
class LinkWatch {
 public:
  // The arguments outlive this.
  LinkWatch(const Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging) {}

  [[nodiscard]] Time due() const { return ledger_.bookings() == bookings_seen_ ? kNever : rested_at_; }
  void look(Effort& effort) {
    constexpr int kFlightsBetweenLooks = 4;
    // A look at a fabric that uses its static links reads every row, so it gets a small share of the time.
    constexpr Duration kRestPerWork = 64 * kTimePerWork;
    ledger_.set_crowded(staging_.crowded_pairs());
    const std::int64_t work = staging_.take_work();
    effort.work += work;
    bookings_seen_ = ledger_.bookings();
    rested_at_ = effort.now + std::max(kFlightsBetweenLooks * board_.flight_time(), kRestPerWork * work);
  }

 private:
  const Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  std::uint64_t bookings_seen_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace heliostat::planning
