#include "fabric/demand_peaks.h"

#include <bit>
#include <ranges>

namespace heliostat {
namespace {

// The queue holds a burst in which every sender drops so many pairs.
constexpr std::size_t kQueuedFallsATor = 16;
// Filing these takes a few microseconds. A turn that brings more is part of a burst, and files none.
constexpr std::size_t kFallsATurn = 512;
constexpr std::size_t kShortestFallList = 32;

}  // namespace

void DemandPeaks::OfSender::raise(TorId dst, ShortRate rate) {
  if (const auto known = std::ranges::find(pairs, dst, &PairDemand::dst); known != pairs.end()) {
    known->rate = std::max(known->rate, rate);
  } else {
    pairs.insert(pairs.begin(), {dst, rate});
  }
}

void DemandPeaks::OfSender::raise(const OfSender& other) {
  remainder = std::max(remainder, other.remainder);
  uncarried = std::max(uncarried, other.uncarried);
  for (const PairDemand& pair : other.pairs) raise(pair.dst, pair.rate);
}

DemandPeaks::DemandPeaks(const Fabric& fabric)
    : period_(std::min<Duration>(fabric.control.lease, 1s)),
      most_pairs_(2 * most_row_entries(fabric.demand_aware.spines)),
      queue_(std::bit_ceil(std::max(kQueuedFallsATor * fabric.tors, kMaxRowEntries))),
      rates_(fabric.tors),
      tors_(fabric.tors) {
  periods_.fill({IdVector<TorId, Totals>(fabric.tors), IdVector<TorId, Falls>(fabric.tors)});
}

bool DemandPeaks::advance(Time now, const std::function<bool(TorId)>& is_silent) {
  // Periods count from the first traffic, so that a trace gives the same waits however long the cluster ran
  // before it. The first is short, or traffic that ends after whole seconds would fall on either side of a
  // boundary.
  if (period_ends_ == kLongAgo || !(has_traffic_ || begun_late_)) period_ends_ = now + period_ / 3;
  if (now < period_ends_) return false;
  for (period_ends_ = std::max(period_ends_, now - period_ * kSpan.count()); now >= period_ends_;
       period_ends_ += period_)
    begin_period(is_silent);
  return true;
}

// The oldest period becomes the present one, and keeps only what may not age.
void DemandPeaks::begin_period(const std::function<bool(TorId)>& is_silent) {
  file();
  std::ranges::rotate(periods_, periods_.end() - 1);
  IdVector<TorId, bool> silent(tors_.size(), false);
  bool any_silent = false;
  for (const TorId tor : silent.ids()) {
    if (is_silent(tor)) silent[tor] = any_silent = true;
    if (!silent[tor] && tors_[tor].periods_heard < kSpan.count()) ++tors_[tor].periods_heard;
  }
  if (periods_ended_ < kSpan.count()) ++periods_ended_;
  if (periods_until_whole_ > 0) --periods_until_whole_;
  for (const TorId src : silent.ids()) {
    Totals& totals = periods_[0].totals[src];
    const Totals& last = periods_[1].totals[src];
    totals = silent[src] ? Totals{std::max(totals.remainder, last.remainder),
                                  std::max(totals.uncarried, last.uncarried)}
                         : Totals();
    std::vector<Fall>& list = periods_[0].falls[src].list;
    if (!any_silent) {
      list.clear();
      continue;
    }
    const auto ages = [&](Fall fall) { return !silent[src] && !silent[fall.dst]; };
    std::erase_if(list, ages);
    for (const Fall fall : periods_[1].falls[src].list) {
      if (!ages(fall)) add(fall);
    }
  }
}

void DemandPeaks::file_some() {
  if (noted_ - std::exchange(noted_by_last_turn_, noted_) <= kFallsATurn) file(kFallsATurn);
}

void DemandPeaks::file(std::size_t most) const {
  for (const std::size_t end = filed_ + std::min(most, noted_ - filed_); filed_ < end; ++filed_)
    add(queue_[filed_ & (queue_.size() - 1)]);
}

inline void DemandPeaks::add(Fall fall) const {
  Falls& falls = periods_.front().falls[fall.src];
  if (falls.list.size() >= falls.compact_at) compact(falls);
  falls.list.push_back(fall);
}

// Of too many pairs the lighter half goes at once, and a list may double before it is looked at again. So
// even a sender whose pairs keep changing seldom pays for this.
void DemandPeaks::compact(Falls& falls) const {
  std::vector<Fall>& list = falls.list;
  keep_highest(list);
  if (list.size() > most_pairs_) {
    const auto cut = list.begin() + static_cast<std::ptrdiff_t>(most_pairs_ / 2);
    std::ranges::nth_element(list, cut, std::greater(),
                             [](Fall fall) { return std::pair{fall.rate, -fall.dst.value}; });
    list.erase(cut, list.end());
  }
  falls.compact_at = std::max(2 * list.size(), kShortestFallList);
  list.reserve(falls.compact_at);
}

// Leaves one fall for each pair, where its first was.
void DemandPeaks::keep_highest(std::vector<Fall>& falls) const {
  for (const Fall fall : falls) rates_[fall.dst.value] = std::max(rates_[fall.dst.value], fall.rate);
  std::size_t kept = 0;
  for (Fall fall : falls) {
    fall.rate = std::exchange(rates_[fall.dst.value], {});
    falls[kept] = fall;
    kept += fall.rate > ShortRate() ? 1U : 0U;
  }
  falls.resize(kept);
}

DemandPeaks::OfSender DemandPeaks::of(TorId src) const {
  file();
  OfSender peaks;
  std::vector<Fall> falls;
  for (const Period& period : periods_) {
    peaks.raise({period.totals[src].remainder, period.totals[src].uncarried});
    falls.insert(falls.end(), period.falls[src].list.rbegin(), period.falls[src].list.rend());
  }
  keep_highest(falls);
  peaks.pairs.reserve(falls.size());
  for (const Fall fall : falls) peaks.pairs.push_back({fall.dst, fall.rate});
  return peaks;
}

void DemandPeaks::recall(TorId src, const OfSender& peaks) {
  file();
  Totals& totals = periods_.front().totals[src];
  totals = {std::max(totals.remainder, peaks.remainder), std::max(totals.uncarried, peaks.uncarried)};
  // Those are the pairs of a whole span, so they may be more than compact() would leave.
  Falls& falls = periods_.front().falls[src];
  for (const PairDemand& pair : std::views::reverse(peaks.pairs))
    falls.list.push_back({src, pair.dst, pair.rate});
  falls.compact_at = std::max(falls.compact_at, 2 * falls.list.size());
}

Rate DemandPeaks::of(TorId src, TorId dst) const {
  file();
  std::int32_t peak = 0;
  for (const Period& period : periods_) {
    for (const Fall fall : period.falls[src].list)
      peak = std::max(peak, fall.dst == dst ? fall.rate.value : 0);
  }
  return Rate(peak);
}

}  // namespace heliostat
