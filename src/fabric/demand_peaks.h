// The most that each pair has sent in the last few seconds.
#pragma once

#include <array>
#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

// A row stands until the next, so a rate needs remembering only once it falls. A pair's peak is the higher of
// what this remembers and what its newest row says. A peak does not age while either of its ToRs is silent.
//
// Rows come in bursts, and circuits wait for them. So note() only appends to a queue, and file_some() files
// that by sender once the burst is over. Every reader files the rest first, so no answer depends on when that
// happens, and only one thread at a time may even read a record. See journal/peaks-off-the-hot-path.md.
class DemandPeaks {
 public:
  // A rate is remembered for this long, or up to a fifth less. Where leases are shorter than a second, it is
  // as many leases, since those set the pace of all else that must have lasted.
  static constexpr std::chrono::seconds kSpan{5};

  struct OfSender {
    // Keeps the higher rate. A new pair comes first.
    void raise(TorId dst, ShortRate rate);
    void raise(const OfSender& other);

    ShortRate remainder;
    ShortRate uncarried;            // What all its pairs sent beyond their circuits, at one time.
    std::vector<PairDemand> pairs;  // Each once. Those that have fallen most lately come first.
  };

  explicit DemandPeaks(const Fabric& fabric);

  // A hint that a row of the sender is about to be noted.
  void expect(TorId src) const { prefetch(std::span(&periods_.front().totals[src], 1)); }
  // The row `after` replaces `before`, of which `uncarried()` had no circuit.
  void note(TorId src, const auto& before, const RowView& after, const auto& uncarried) {
    has_traffic_ = has_traffic_ || !after.pairs.empty() || after.remainder > Rate();
    if (after.partial) [[unlikely]]
      periods_until_whole_ = kSpan.count();
    if (const std::size_t wanted = noted_ - filed_ + before.pairs.size(); wanted > queue_.size())
      file(wanted - queue_.size());
    // Which pairs have fallen is hard to predict, so this takes no branch for any.
    ShortRate* const rates = rates_.data();
    Fall* const queue = queue_.data();
    const std::size_t mask = queue_.size() - 1;
    std::size_t end = noted_;
    for (const PairDemand& pair : after.pairs) rates[pair.dst.value] = pair.rate;
    for (const auto& pair : before.pairs) {
      queue[end & mask] = {src, pair.dst, pair.rate};
      end += pair.rate > rates[pair.dst.value] ? 1U : 0U;
    }
    for (const PairDemand& pair : after.pairs) rates[pair.dst.value] = {};
    Totals& totals = periods_.front().totals[src];
    if (Rate(before.remainder) > after.remainder)
      totals.remainder = std::max<ShortRate>(totals.remainder, before.remainder);
    if (std::exchange(noted_, end) != end)
      totals.uncarried = std::max<ShortRate>(totals.uncarried, std::min<Rate>(uncarried(), kMaxDemand));
  }
  // Call once a turn. Files part of the queue, unless the turn has brought a burst.
  void file_some();
  // Call before any other use at a later time. Returns whether any peak may have been forgotten.
  bool advance(Time now, const std::function<bool(TorId)>& is_silent);

  [[nodiscard]] Duration span() const { return period_ * kSpan.count(); }
  // The fabric ran before this record began, so an empty record does not mean that nothing was sent.
  void set_begun_late() { begun_late_ = true; }
  // Whether any ToR is known to have sent anything, however long ago.
  void note_traffic() { has_traffic_ = true; }
  [[nodiscard]] bool has_traffic() const { return has_traffic_; }
  // Whether the record reaches back a whole span, or to the fabric's start. For one sender, only the time in
  // which it has reported counts. It reaches back only to the last row that held heavy pairs back.
  [[nodiscard]] bool is_complete() const {
    return periods_until_whole_ == 0 && (!begun_late_ || periods_ended_ == kSpan.count());
  }
  [[nodiscard]] bool is_complete(TorId src) const {
    return periods_until_whole_ == 0 && (!begun_late_ || tors_[src].periods_heard == kSpan.count());
  }
  // Whether such a row has come in the present period, so that even the newest rows may lack pairs.
  [[nodiscard]] bool has_partial_rows() const { return periods_until_whole_ == kSpan.count(); }
  // Whether the ToR has been silent since a moment at which no change was waiting.
  void set_silent_before_waits(TorId tor, bool silent) { tors_[tor].silent_before_waits = silent; }
  [[nodiscard]] bool was_silent_before_waits(TorId tor) const { return tors_[tor].silent_before_waits; }

  [[nodiscard]] OfSender of(TorId src) const;
  void recall(TorId src, const OfSender& peaks);
  [[nodiscard]] Rate of(TorId src, TorId dst) const;

 private:
  struct Tor {
    std::uint8_t periods_heard = 0;  // Up to those of a span.
    bool silent_before_waits = false;
  };

  // A rate that a pair has stopped sending at.
  struct Fall {
    TorId src;
    TorId dst;
    ShortRate rate;
  };
  // Those of one sender in one period, mostly oldest first. A pair may be listed many times.
  struct Falls {
    std::vector<Fall> list;
    std::size_t compact_at = 0;
  };
  struct Totals {
    ShortRate remainder;
    ShortRate uncarried;
  };
  struct Period {
    IdVector<TorId, Totals> totals;
    mutable IdVector<TorId, Falls> falls;
  };

  void begin_period(const std::function<bool(TorId)>& is_silent);
  // Moves so many falls from the queue to their senders' lists, or all that there are.
  void file(std::size_t most = std::numeric_limits<std::size_t>::max()) const;
  void add(Fall fall) const;
  void compact(Falls& falls) const;
  void keep_highest(std::vector<Fall>& falls) const;

  Duration period_;
  std::size_t most_pairs_;                     // Of one sender in one period.
  std::array<Period, kSpan.count()> periods_;  // The present one comes first.
  std::vector<Fall> queue_;                    // A ring, whose size is a power of two.
  mutable std::size_t filed_ = 0;              // These two count falls, and never wrap.
  std::size_t noted_ = 0;
  std::size_t noted_by_last_turn_ = 0;
  mutable std::vector<ShortRate> rates_;  // Scratch, by receiver. It is all zeros between calls.
  IdVector<TorId, Tor> tors_;
  std::uint8_t periods_ended_ = 0;  // Up to those of a span.
  std::uint8_t periods_until_whole_ = 0;
  bool begun_late_ = false;
  bool has_traffic_ = false;
  Time period_ends_ = kLongAgo;
};

}  // namespace heliostat
