#pragma once

#include <deque>

#include "fabric/demand_peaks.h"
#include "protocol/reports.h"

namespace heliostat {

// The newest row of each ToR, and the peaks of the rows before it.
//
// Filing a row reads the old one from a table far larger than the cache, and takes longer than all else that
// the leader does with it. No circuit waits for that. So a row can be held instead: it stays in its message,
// where readers find it, and is filed later, in the order of arrival. No answer depends on when that happens.
// See journal/the-leaders-loop.md.
class RowStore {
 public:
  // The report that a row came in.
  struct Version {
    Incarnation boot;  // 0 if the ToR has no row.
    std::uint64_t sequence = 0;
  };

  explicit RowStore(const Fabric& fabric);

  [[nodiscard]] std::size_t size() const { return newest_.size(); }
  [[nodiscard]] auto tors() const { return newest_.ids(); }
  [[nodiscard]] Version version(TorId tor) const { return newest_[tor].version; }
  // Valid until the next call that is not const, or that gives the peaks. Its `src` is the ToR only if that
  // has ever reported.
  [[nodiscard]] RowView row(TorId tor) const {
    const RowView* held = newest_[tor].held;
    return held != nullptr ? *held : filed_[tor].view();
  }
  // These file every row first.
  [[nodiscard]] DemandPeaks& peaks();
  [[nodiscard]] const DemandPeaks& peaks() const;
  // It may lack the rows that are held.
  [[nodiscard]] DemandPeaks& filed_peaks() { return peaks_; }

  // Hints that the ToR's version is about to be read, and that its row is about to be replaced.
  void expect_version(TorId tor) const { prefetch(std::span(&newest_[tor], 1)); }
  void expect_row(TorId tor) const;

  void keep(Time now, Version version, const RowView& row);
  // Keeps the `chosen` rows, which are views into `message`, without filing them.
  void hold(Time now, Version version, DemandRows message, std::span<const RowView> chosen);
  // The row stays, but any report may replace it.
  void forget_version(TorId tor) { newest_[tor].version = {}; }
  // Counts the ToR's present rates among its peaks, as if they had just ended.
  void note_end(TorId tor);

  // Call once a turn, after what is urgent. Files some rows, unless a burst is under way. Returns when to
  // call again.
  Time file_some(Time now);

 private:
  struct Newest {
    Version version;
    mutable const RowView* held = nullptr;  // In `held_`, unless it has been filed.
  };
  struct HeldMessage {
    Time at;
    DemandRows rows;
    std::size_t unfiled = 0;
  };

  void file(const RowView& row) const;
  void note_peaks(const RowView& row) const;
  void file_held(std::size_t most) const;

  Duration longest_hold_;
  IdVector<TorId, Newest> newest_;
  std::size_t arrived_ = 0;  // Rows held since the last turn.
  // Filing changes only these.
  mutable IdVector<TorId, DemandRow> filed_;
  mutable DemandPeaks peaks_;
  mutable std::deque<RowView> held_;
  mutable std::deque<HeldMessage> messages_;
};

}  // namespace heliostat
