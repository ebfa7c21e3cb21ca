// The demand that a change must leave room for, if nothing will undo it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "control/planner/board/ledger.h"
#include "control/planner/demand/traffic_history.h"
#include "fabric/demand_peaks.h"

namespace heliostat::planning {

// A pair whose circuit is at stake counts at its recent peak, as if it never paused. So do the others, but
// for one bound: pairs take turns, so their peaks add no more to a sender's traffic without circuits than the
// most of that which it has had at one time.
//
// A ToR that falls silent keeps its peaks for every change that was waiting by then. For later ones it is
// dead, and sends nothing. See journal/demand-by-its-peak.md.
class PeakRows {
 public:
  // The arguments outlive this.
  PeakRows(const Board& board, Ledger& ledger);

  void recall(DemandPeaks peaks);
  // For a new judge.
  void take_over(const PeakRows& planners);
  void advance(Time now);
  // Call just before the board takes the row.
  void note(const RowView& row);
  void expect(TorId src) const { peaks_.expect(src); }
  void file_some() { peaks_.file_some(); }
  void note_heard(TorId tor) { peaks_.set_silent_before_waits(tor, false); }
  // When the oldest change that waits was asked for, or kNever.
  void set_oldest_wait(Time asked_at);

  // As in DemandPeaks. Where a record is not complete, a low peak is no sign of room.
  [[nodiscard]] bool is_complete() const { return peaks_.is_complete() || is_unused(); }
  [[nodiscard]] bool is_complete(TorId src) const { return peaks_.is_complete(src) || is_unused(); }
  [[nodiscard]] bool has_partial_rows() const { return peaks_.has_partial_rows(); }
  // The same for a change that any sender may need, heard or not. That the others have had no traffic says
  // nothing of one that is silent.
  [[nodiscard]] bool is_known(TorId src) const {
    return board_.conditions().stale(src) ? peaks_.is_complete(src) : is_complete(src);
  }

  // Marks the pair as at stake, and returns its peak.
  Demand put_at_stake(TorPair pair);
  [[nodiscard]] Rate peak_of(TorPair pair) const;
  // Whether the ToR is alive, or fell silent only after some change had begun to wait.
  [[nodiscard]] bool keeps_peaks(TorId tor) const;
  // Whether the peaks of some ToR that does not report still count. No trial can show whether those fit.
  [[nodiscard]] bool any_frozen() const;
  // Whether some ToR that does not report, and that `counts` accepts, sent or received anything before it
  // fell silent, however long ago that was.
  bool misses_traffic(const std::function<bool(TorId)>& counts);
  // Whether the fabric as a whole is offered less than it lately was. Call refresh() first.
  [[nodiscard]] bool in_lull() const;
  // Whether every pair sends at its peak. Call refresh() first.
  [[nodiscard]] bool all_send_at_peak() const;
  [[nodiscard]] Time resumed_at() const { return history_.resumed_at(); }
  [[nodiscard]] Duration span() const { return peaks_.span(); }
  // Brings offered() up to date with the rows, and with the circuits as the ledger has booked them.
  void refresh();
  [[nodiscard]] Offered offered() const { return {rows_, bound_for_, loads_}; }
  std::int64_t take_work() { return std::exchange(work_, 0); }

 private:
  // Whether the fabric has had no traffic yet. Hosts forget theirs when they restart, so a change that waited
  // under an earlier planner is a sign of some.
  [[nodiscard]] bool is_unused() const { return !peaks_.has_traffic() && oldest_wait_ != kLongAgo; }
  [[nodiscard]] DemandPeaks::OfSender peaks_of(TorId src) const;
  [[nodiscard]] DemandPeaks::OfSender with_newest(TorId src, DemandPeaks::OfSender peaks) const;
  void rebuild(TorId src);
  void count_loads(TorId src, std::int64_t sign);
  void outdate_all();

  const Board& board_;
  Ledger& ledger_;
  DemandPeaks peaks_;
  TrafficHistory history_{peaks_.span(), board_.fabric().link};
  boost::unordered_flat_map<TorPair, Time> at_stake_;  // With when each last was.
  Time now_ = kLongAgo;
  Time oldest_wait_ = kNever;
  WorkList<TorId> outdated_;
  IdVector<TorId, Row> rows_;
  IdVector<TorId, std::vector<ShortRate>> uncarried_;  // Of each pair of a row.
  IdVector<TorId, Rate> sum_of_peaks_;
  IdVector<TorId, Rate> bound_for_;
  Loads loads_;
  std::int64_t work_ = 0;
};

}  // namespace heliostat::planning
