// Finds the pairs whose traffic meets a full static link, or a full rotor link from a relay.
#pragma once

#include "control/planner/room/staging.h"

namespace heliostat::planning {

// The bars go by the mean load, and by the senders' own queues. But where a few routes share a link, a relay
// drops traffic that neither shows. The senders of that traffic get the lowest bar.
class LinkWatch {
 public:
  // The arguments outlive this.
  LinkWatch(const Board& board, Ledger& ledger, Staging& staging)
      : board_(board), ledger_(ledger), staging_(staging) {}

  [[nodiscard]] Time due() const {
    if (board_.spines() == 0) return kNever;  // No circuit could relieve what a look found.
    return changes() == changes_seen_ && survey_.is_done() ? kNever : rested_at_;
  }
  // A look takes the remainders to be evenly spread, and one step of it can outlast several whole plans. So
  // there is none while a ration holds pairs back.
  void put_off(Time now) { rested_at_ = std::max(rested_at_, now + board_.flight_time()); }
  // A whole look can take as long as a dark time, so each call does one step, and new needs go in between.
  void look(Effort& effort) {
    constexpr int kFlightsBetweenLooks = 4;
    // A look at a fabric that uses its static links reads every row, so it gets a small share of the time.
    constexpr Duration kRestPerWork = 64 * kTimePerWork;
    survey_.is_done() ? begin_look() : staging_.survey_next(survey_);
    const std::int64_t work = staging_.take_work();
    effort.work += work;
    work_ += work;
    if (!survey_.is_done()) return;
    ledger_.set_crowded(std::exchange(survey_, {}).crowded);
    rested_at_ = effort.now + std::max(kFlightsBetweenLooks * board_.flight_time(),
                                       kRestPerWork * std::exchange(work_, 0));
  }

 private:
  // Rises when the traffic or its paths change.
  [[nodiscard]] std::uint64_t changes() const {
    return ledger_.bookings() + board_.parts().for_planning().version();
  }
  // What a burst leaves for a moment is not worth holding up its needs for, so it takes two looks in a row.
  void begin_look() {
    const bool suspected_before = std::exchange(suspected_, staging_.may_be_crowded());
    if (suspected_ && suspected_before) survey_ = staging_.begin_survey();
    if (!suspected_ || suspected_before) changes_seen_ = changes();
  }

  const Board& board_;
  Ledger& ledger_;
  Staging& staging_;
  std::uint64_t changes_seen_ = changes();
  bool suspected_ = false;
  Room::Survey survey_;
  std::int64_t work_ = 0;  // Of the look in hand.
  Time rested_at_ = kLongAgo;
};

}  // namespace heliostat::planning
