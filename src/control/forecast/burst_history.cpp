#include "control/forecast/burst_history.h"

#include "base/prefetch.h"

namespace heliostat::forecasting {
namespace {

constexpr std::ptrdiff_t kForgottenAtOnce = 64;
constexpr std::size_t kRecentBursts = 10;

}  // namespace

std::uint8_t circuits_for(const Fabric& fabric, Rate rate) {
  const int wanted =
      Demand{std::min(rate, kMaxDemand)}.circuits_wanted(fabric.link, fabric.planner.threshold(fabric.link));
  return static_cast<std::uint8_t>(std::min(wanted, static_cast<int>(fabric.demand_aware.spines)));
}

bool BurstHistory::take(const Fabric& fabric, Time now, const RowView& row, PairList& rises) {
  const Rate threshold = fabric.planner.threshold(fabric.link);
  PairList sending;
  for (const PairDemand& pair : row.pairs) {
    // A pair with a lesser share is in a pause, or pauses so often that its circuits simply stay.
    if (pair.share == kAlways && Rate(pair.rate) >= threshold)
      sending.push_back({pair.dst, circuits_for(fabric, pair.rate)});
  }
  if (sending == sending_) return false;
  const Duration unchanged = now - std::exchange(changed_at_, now);
  if (unchanged > longest_pause() && sending_.empty()) {
    forget(size());
    to_be_job_ = kFlightsOfJob * fabric.flight_time();
  }
  for (const PairCircuits& pair : sending_)
    to_be_job_ = std::max<Duration>(to_be_job_ - unchanged * pair.circuits, 0s);

  bool changed = false;
  for (const PairCircuits& before : sending_) {
    if (std::ranges::find(sending, before.dst, &PairCircuits::dst) != sending.end()) continue;
    if (Burst* burst = latest(before.dst)) burst->end = now;
    changed = true;
  }
  for (const PairCircuits& pair : sending) {
    if (pair.circuits <= circuits(pair.dst)) continue;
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
  if (bursts_.size() == kMostBursts) forget(kForgottenAtOnce);
  bursts_.push_back({now, kNever, pair.dst, pair.circuits});
  receivers_.push_back(pair.dst);
}

void BurstHistory::forget(std::ptrdiff_t count) {
  bursts_.erase(bursts_.begin(), bursts_.begin() + count);
  receivers_.erase(receivers_.begin(), receivers_.begin() + count);
  forgotten_ += count;
}

Burst* BurstHistory::latest(TorId dst) {
  const std::ptrdiff_t index = last_before(size(), dst);
  return index != kNone ? bursts_.data() + index : nullptr;
}

std::ptrdiff_t BurstHistory::last_before(std::ptrdiff_t index, TorId dst) const {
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
