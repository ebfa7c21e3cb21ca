#include "fabric/demand_peaks.h"

namespace heliostat {

void DemandPeaks::OfSender::raise(TorId dst, ShortRate rate) {
  const auto place = std::ranges::lower_bound(pairs, dst, {}, &PairDemand::dst);
  if (place != pairs.end() && place->dst == dst) {
    place->rate = std::max(place->rate, rate);
  } else {
    pairs.insert(place, {dst, rate});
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
      tors_(fabric.tors) {
  periods_.fill(IdVector<TorId, OfSender>(fabric.tors));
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
  std::ranges::rotate(periods_, periods_.end() - 1);
  IdVector<TorId, bool> silent(periods_.front().size(), false);
  bool any_silent = false;
  for (const TorId tor : silent.ids()) {
    if (is_silent(tor)) silent[tor] = any_silent = true;
    if (!silent[tor] && tors_[tor].periods_heard < kSpan.count()) ++tors_[tor].periods_heard;
  }
  if (periods_ended_ < kSpan.count()) ++periods_ended_;
  for (const TorId src : silent.ids()) {
    OfSender& peaks = periods_[0][src];
    const OfSender& last = periods_[1][src];
    if (silent[src]) {
      peaks.raise(last);
    } else {
      peaks.remainder = peaks.uncarried = {};
      if (!any_silent) {
        peaks.pairs.clear();
        continue;
      }
      std::erase_if(peaks.pairs, [&](const PairDemand& pair) { return !silent[pair.dst]; });
      for (const PairDemand& pair : last.pairs) {
        if (silent[pair.dst]) peaks.raise(pair.dst, pair.rate);
      }
    }
    trim(peaks);
  }
}

// The lighter half goes at once, so that a sender whose pairs keep changing seldom pays for this.
void DemandPeaks::trim(OfSender& peaks) const {
  if (peaks.pairs.size() <= most_pairs_) return;
  std::ranges::stable_sort(peaks.pairs, std::greater(), &PairDemand::rate);
  peaks.pairs.resize(most_pairs_ / 2);
  std::ranges::sort(peaks.pairs, {}, &PairDemand::dst);
}

DemandPeaks::OfSender DemandPeaks::of(TorId src) const {
  OfSender peaks;
  for (const IdVector<TorId, OfSender>& period : periods_) peaks.raise(period[src]);
  return peaks;
}

Rate DemandPeaks::of(TorId src, TorId dst) const {
  ShortRate peak;
  for (const IdVector<TorId, OfSender>& period : periods_) {
    const auto found = std::ranges::lower_bound(period[src].pairs, dst, {}, &PairDemand::dst);
    if (found != period[src].pairs.end() && found->dst == dst) peak = std::max(peak, found->rate);
  }
  return peak;
}

}  // namespace heliostat
