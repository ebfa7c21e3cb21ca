#include "control/forecast/burst_history.h"

#include "base/prefetch.h"
#include "fabric/rack_classes.h"

namespace heliostat::forecasting {
namespace {

constexpr std::size_t kForgottenAtOnce = 64;
constexpr std::size_t kRecentBursts = 10;
constexpr std::ptrdiff_t kSearchedAtOnce = 16;

// Drops the pairs before `dst` from a list in rising order, and returns its own, or null.
const PairCircuits* skip_to(std::span<const PairCircuits>& pairs, TorId dst) {
  while (!pairs.empty() && pairs.front().dst < dst) pairs = pairs.subspan(1);
  return !pairs.empty() && pairs.front().dst == dst ? pairs.data() : nullptr;
}

}  // namespace

int circuits_filled_by(const Fabric& fabric, TorId src, TorId dst, Rate rate) {
  return Demand{std::min(rate, kMaxDemand)}.circuits_wanted(fabric.circuit_rate(src, dst),
                                                            fabric.planner.threshold(fabric.link));
}

std::uint8_t circuits_for(const Fabric& fabric, TorId src, TorId dst, Rate rate) {
  return static_cast<std::uint8_t>(
      std::min({circuits_filled_by(fabric, src, dst, rate), shared_spines(fabric, src, dst), UINT8_MAX}));
}

bool BurstHistory::take(const Fabric& fabric, Time now, const RowView& row, PairList& rises) {
  const Rate threshold = fabric.planner.threshold(fabric.link);
  PairList sending;
  for (const PairDemand& pair : row.pairs) {
    // A pair with a lesser share is in a pause, or pauses so often that its circuits simply stay.
    if (pair.share == kAlways && Rate(pair.rate) >= threshold && !kept_apart(fabric, row.src, pair.dst))
      sending.push_back({pair.dst, circuits_for(fabric, row.src, pair.dst, pair.rate)});
  }
  if (sending == sending_) return false;
  const Duration unchanged = now - std::exchange(changed_at_, now);
  if (unchanged > longest_pause() && sending_.empty()) {
    forgotten_ += size();
    spared_ = 0;
    bursts_.clear();
    receivers_.clear();
    to_be_job_ = kFlightsOfJob * fabric.flight_time();
  }
  for (const PairCircuits& pair : sending_)
    to_be_job_ = std::max<Duration>(to_be_job_ - unchanged * pair.circuits, 0s);

  bool changed = false;
  for (std::span<const PairCircuits> rest(sending.data(), sending.size());
       const PairCircuits& before : sending_) {
    if (skip_to(rest, before.dst) != nullptr) continue;
    if (Burst* burst = latest(before.dst)) burst->end = now;
    changed = true;
  }
  for (std::span<const PairCircuits> rest(sending_.data(), sending_.size());
       const PairCircuits& pair : sending) {
    const PairCircuits* before = skip_to(rest, pair.dst);
    if (pair.circuits <= (before != nullptr ? before->circuits : 0)) continue;
    rise(now, pair, fabric.flight_time());
    rises.push_back(pair);
    changed = true;
  }
  sending_ = sending;
  return changed;
}

void BurstHistory::rise(Time now, PairCircuits pair, Duration ramp) {
  Burst* before = circuits(pair.dst) > 0 ? latest(pair.dst) : nullptr;
  if (before != nullptr) {
    if (now - before->start <= ramp) {
      before->circuits = std::max(before->circuits, pair.circuits);
      return;
    }
    before->end = now;
  }
  if (bursts_.size() == kMostBursts + spared_) make_room(now);
  bursts_.push_back({now, kNever, pair.dst, pair.circuits});
  receivers_.push_back(pair.dst);
}

// Two periods of a slow job may hold any number of other bursts. So of the oldest, those that are over twice
// as large as most stay for that long.
void BurstHistory::make_room(Time now) {
  const auto weight = [now](const Burst& burst) {
    return burst.start < now - 2 * kLongestPauseOfJob
               ? Duration()
               : (std::min(burst.end, now) - burst.start) * burst.circuits;
  };
  const auto nth_largest = [&](std::span<const Burst> bursts, std::size_t n) {
    std::vector<Duration> weights(std::max(bursts.size(), n + 1));
    std::ranges::transform(bursts, weights.begin(), weight);
    std::ranges::nth_element(weights, weights.begin() + static_cast<std::ptrdiff_t>(n), std::greater());
    return weights[n];
  };
  const std::span oldest = std::span(bursts_).first(spared_ + kForgottenAtOnce);
  const Duration too_small =
      std::max(2 * nth_largest(std::span(bursts_).last(kForgottenAtOnce), kForgottenAtOnce / 2),
               nth_largest(oldest, kMostSpared));
  const auto dropped =
      std::ranges::remove_if(oldest, [&](const Burst& burst) { return weight(burst) <= too_small; });
  spared_ = oldest.size() - dropped.size();
  forgotten_ += std::ssize(dropped);
  const auto from = bursts_.begin() + static_cast<std::ptrdiff_t>(spared_);
  bursts_.erase(from, from + std::ssize(dropped));
  receivers_.resize(bursts_.size());
  std::ranges::transform(bursts_, receivers_.begin(), &Burst::dst);
}

Burst* BurstHistory::latest(TorId dst) {
  const std::ptrdiff_t index = last_before(size(), dst);
  return index != kNone ? bursts_.data() + index : nullptr;
}

std::ptrdiff_t BurstHistory::last_before(std::ptrdiff_t index, TorId dst) const {
  // Most searches find nothing. The compiler makes a few vector instructions of each of these counts.
  for (; index >= kSearchedAtOnce; index -= kSearchedAtOnce) {
    const TorId* block = receivers_.data() + index - kSearchedAtOnce;
    std::uint16_t found = 0;
    for (std::ptrdiff_t each = 0; each < kSearchedAtOnce; ++each)
      found += block[each].value == dst.value ? 1 : 0;
    if (found != 0) break;
  }
  const auto earlier = std::views::reverse(receivers().first(static_cast<std::size_t>(index)));
  return earlier.end() - std::find(earlier.begin(), earlier.end(), dst) - 1;
}

void BurstHistory::prefetch() const {
  heliostat::prefetch(receivers());
  heliostat::prefetch(std::span(bursts_).last(std::min(bursts_.size(), kRecentBursts)));
}

std::uint8_t BurstHistory::circuits(TorId dst) const {
  const auto found = std::ranges::find(sending_, dst, &PairCircuits::dst);
  return found != sending_.end() ? found->circuits : 0;
}

}  // namespace heliostat::forecasting
