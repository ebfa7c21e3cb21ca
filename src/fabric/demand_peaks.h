// The most that each pair has sent in the last few seconds.
#pragma once

#include <array>
#include <functional>

#include "fabric/demand.h"
#include "fabric/fabric.h"

namespace heliostat {

// A row stands until the next, so a rate needs remembering only once it falls. A pair's peak is the higher of
// what this remembers and what its newest row says. A peak does not age while either of its ToRs is silent.
class DemandPeaks {
 public:
  // A rate is remembered for this long, or up to a fifth less. Where leases are shorter than a second, it is
  // as many leases, since those set the pace of all else that must have lasted.
  static constexpr std::chrono::seconds kSpan{5};

  struct OfSender {
    // Keeps the higher rate.
    void raise(TorId dst, ShortRate rate);
    void raise(const OfSender& other);

    ShortRate remainder;
    ShortRate uncarried;            // What all its pairs sent beyond their circuits, at one time.
    std::vector<PairDemand> pairs;  // In rising order of `dst`.
  };

  explicit DemandPeaks(const Fabric& fabric);

  // The row `after` replaces `before`, of which `uncarried()` had no circuit.
  void note(TorId src, const auto& before, const RowView& after, const auto& uncarried) {
    OfSender& peaks = periods_.front()[src];
    has_traffic_ = has_traffic_ || !after.pairs.empty() || after.remainder > Rate();
    bool fell = false;
    auto next = after.pairs.begin();
    for (const auto& pair : before.pairs) {
      while (next != after.pairs.end() && next->dst < pair.dst) ++next;
      if (pair.rate <= (next != after.pairs.end() && next->dst == pair.dst ? next->rate : ShortRate()))
        continue;
      peaks.raise(pair.dst, pair.rate);
      fell = true;
    }
    if (Rate(before.remainder) > after.remainder)
      peaks.remainder = std::max<ShortRate>(peaks.remainder, before.remainder);
    if (!fell) return;
    peaks.uncarried = std::max<ShortRate>(peaks.uncarried, std::min<Rate>(uncarried(), kMaxDemand));
    trim(peaks);
  }
  // Call before any other use at a later time. Returns whether any peak may have been forgotten.
  bool advance(Time now, const std::function<bool(TorId)>& is_silent);

  [[nodiscard]] Duration span() const { return period_ * kSpan.count(); }
  // The fabric ran before this record began, so an empty record does not mean that nothing was sent.
  void set_begun_late() { begun_late_ = true; }
  // Whether any ToR is known to have sent anything, however long ago.
  void note_traffic() { has_traffic_ = true; }
  [[nodiscard]] bool has_traffic() const { return has_traffic_; }
  // Whether the record reaches back a whole span, or to the fabric's start. For one sender, only the time in
  // which it has reported counts.
  [[nodiscard]] bool is_complete() const { return !begun_late_ || periods_ended_ == kSpan.count(); }
  [[nodiscard]] bool is_complete(TorId src) const {
    return !begun_late_ || tors_[src].periods_heard == kSpan.count();
  }
  // Whether the ToR has been silent since a moment at which no change was waiting.
  void set_silent_before_waits(TorId tor, bool silent) { tors_[tor].silent_before_waits = silent; }
  [[nodiscard]] bool was_silent_before_waits(TorId tor) const { return tors_[tor].silent_before_waits; }

  [[nodiscard]] OfSender of(TorId src) const;
  void recall(TorId src, const OfSender& peaks) { periods_.front()[src].raise(peaks); }
  [[nodiscard]] Rate of(TorId src, TorId dst) const;

 private:
  struct Tor {
    std::uint8_t periods_heard = 0;  // Up to those of a span.
    bool silent_before_waits = false;
  };

  void begin_period(const std::function<bool(TorId)>& is_silent);
  void trim(OfSender& peaks) const;

  Duration period_;
  std::size_t most_pairs_;                                        // Of one sender in one period.
  std::array<IdVector<TorId, OfSender>, kSpan.count()> periods_;  // The present one comes first.
  IdVector<TorId, Tor> tors_;
  std::uint8_t periods_ended_ = 0;  // Up to those of a span.
  bool begun_late_ = false;
  bool has_traffic_ = false;
  Time period_ends_ = kLongAgo;
};

}  // namespace heliostat
